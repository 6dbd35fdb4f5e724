# F184: drained and long-departed nodes made listings exit 4

- **Found by:** An independent tester (a model), on storage. A regression of the fix for K15.
- **Showed:** After 20 neighbors had drained and stopped, `catalog` covered everything and exited 4. In a unit test, the departures that ordinary churn accumulates in a small network did the same.
- **Cause:** Every unresponsive routing entry counted as an offline table, for up to 7 days.
- **Fix:** A node announces its handover to its neighbors, which leave it out of the count. It retracts that if the drain is canceled or fails. Only departures within 10 minutes of each other add up, because the next tables copy the records between slower ones.
- **Cost:** One optional field of `NEIGHBOR`, and up to 100 calls for each drain.
- **Still open:** A node of an earlier release announces nothing, so its drain looks like an outage.
- **Tests:** `TestListingIsCompleteAfterTheClosestTablesHaveDrained`, `TestListingIsCompleteAfterDrainedTablesHaveRestarted`, `TestTablesCountAsOfflineAfterACanceledDrain`, `TestAccumulatedDeparturesAreNotOfflineTables`. `TestUnannouncedDrainsAreNotOfflineTables` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestListingIsCompleteOrFails`.
