# F109: a large file of repeated chunks got no parity

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** A file above 16 MiB with few distinct chunks had margin 0.
- **Cause.** Repeated chunks added nothing to the budget.
- **Fix.** They count toward the 25%, in `put` and in `check --repair`. CIDs do not change. A repeated `put` gives stored content the new parity.
- **Cost.** Such a file stores the parity chunks of its distinct members.
- **Tests.** `TestRepeatedAndZeroChunksHaveParity`.
