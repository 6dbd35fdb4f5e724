# F263: A partition erased the gaps of tables

- **Found by** an independent tester (a model), on provider tables.
- **Symptom.** After 22 nodes with full disks were cut off for 170 s, the first `catalog` exited 0 without a spilled entry.
- **Cause.** A copy counted as successful although it reached no spill target. It refused nothing, so the gap ended.
- **Fix.** Without a complete source, a copy must merge from a majority of the 20 closest known nodes that report no gap. Unresponsive nodes count. The table's own gaps now widen a copy too.
- **Cost.** While half of those nodes are offline and no table is complete, the gap stays, and searches in it ask up to 160 tables.
- **Tests.** `TestGapOutlivesAnOutageOfTheSpillTargets`.

## An outage of a minority of the spill targets

- **Found by** a developer (a model), as a limit of that fix.
- **Symptom.** With only an entry's 5 spill targets and its holders offline, a page was complete without it, both while the closest tables were full and afterwards.
- **Cause.** A table kept only the range of a refused key, and no online node had the record. Keeping the gap longer cannot help, since all 160 tables lack it.
- **Fix.** The refused request has the key, size and authorization. A table keeps those of the last 1,024 possible entries in memory, and lists them like its records. It omits one that gets not-found, which is that of a failed upload.
- **Cost.** Under 1 MB. A full table fetches up to 1,024 more chunks for a listing. The entry of a failed upload is named as unavailable if its not-found takes over 2 s.
- **Open.** The memory is lost at a restart, is bounded, and is not copied to new tables. A table that refuses a record has no space to save it. With the key forgotten, two histories are equal on the online nodes: 5 nodes accept the spill and go offline, or they go offline first and the upload fails. The voters' mark does not tell an entry from another chunk (K15). A listing would have to fail whenever 5 possible spill targets are offline, which is always so under churn.
- **Not attempted.** Storing the remembered receipts once the table has space, which would survive later restarts. It could restore a receipt whose withdrawal the table has ignored.
- **Tests.** `TestListingReportsAnOutageOfAMinorityOfSpillTargets`, whose last step, after a restart, is expected to fail. `TestRefusalsKeepOnlyTheLastPossibleEntries`.

**Closed** by [storing the entries on the voters](../catalog.md): `TestListingIsCompleteOrFails`.
