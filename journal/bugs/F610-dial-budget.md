# F610: a fast reader behind NAT waited for its own dials

- **Found by** the run on 25,000 nodes.
- **Symptom.** A gigabit reader that fetched file after file waited seconds for each holder, and could time out.
- **Cause.** Its limit on NAT entries was sized for the smallest router, and each chunk dialed up to 5 holders until the limit was used up.
- **Fix.** The limit follows the router's rate, and a fetch's sources fall with the free entries ([dial-budget.md](../dial-budget.md)).
- **Cost.** A fast router with a small table can overflow for a few seconds, once an hour.
- **Tests.** `TestFastReaderBehindNATDoesNotWaitForDials` in internal/node, and `TestMappingBudgetFollowsTheRouter` in internal/transport.
