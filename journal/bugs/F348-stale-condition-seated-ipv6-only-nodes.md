# F348: IPv6-only nodes took seats after an outage of the write quorum

- **Found by** an independent tester (a model), on recent changes.
- **Symptom.** After 6 of 10 IPv4 voters had been down for 80 s, 6 to 8 IPv6-only nodes took permanent seats. IPv4-only readers got no listing or not-found.
- **Cause.** `acceptsSeat` was true during `ConditionNoWriteQuorum`. A leader recruits only with a write quorum, so that condition was stale when its offer arrived.
- **Fix.** The exception applies only to the requests of a repair (`acceptsRepairSeat`).
- **Cost.** None known.
- **Tests.** `TestIPv6OnlyNodeIsEligibleOnlyForRepairAfterOutage`.
