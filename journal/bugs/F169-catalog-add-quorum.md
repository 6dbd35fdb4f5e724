# F169: `catalog add` without a name needed the quorum of names

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** With 5 of 12 voters stopped, or before the bootstrap peers were upgraded, it exited 5 while `put` worked.
- **Cause.** The fix of F154 wrote a chunk's mark as a derived mark.
- **Fix.** It is written as `put` writes it.
- **Cost.** None. A local node of the second release still uses the larger quorum.
- **Tests.** `TestAddToCatalogWithoutANameNeedsOnlyFiveVoters`.
