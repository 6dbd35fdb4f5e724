# F502: a catalog entry without holders was not stored again

- **Fix.** The voters [store the entries](../catalog.md), and `catalog check --repair` saves a lost entry's chunk again from their copy.
- **Tests.** `TestLostEntryChunkIsNoRiskAndIsSavedAgain`, `TestEntriesSurviveTheLossOfAllVoters`.
