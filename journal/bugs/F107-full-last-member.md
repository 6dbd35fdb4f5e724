# F107: a full chunk as the 60th member left its group without parity

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** 59 small members and a full one got no parity.
- **Cause.** The 60th member was encoded whatever the budget, which then covered no parity chunk of its size.
- **Fix.** Members stay deferred until the budget covers a full chunk. Those that a full group cannot afford move to the next. CIDs do not change. A repeated `put` gives stored content the new parity.
- **Cost.** Such a group stores a parity chunk that it lacked. Not measured.
- **Tests.** `TestFullChunkLeavesTheParityOfSmallMembers`.
