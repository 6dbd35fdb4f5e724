# F208: Two neighbors that missed a drain spread it as an outage

- **Found by:** An independent tester (a model), on storage.
- **Showed:** 22 of 42 nodes drained and stopped while 2 neighbors were suspended. After a rolling restart of the other 18, every `catalog` exited 4 although it had all entries. A regression of 63b982e.
- **Cause:** Departures were saved and copied, but handovers were only in the routing table. After the restarts, nothing outvoted the 2 reports.
- **Fix:** A node saves the handovers of neighbors that it saw stop, reports them, and copies no departure that they cover. A handover does not cover a departure with a higher record sequence (a restart) or a later contact (a canceled drain), so a node that returned and then failed counts as offline.
- **Rejected:** Copying handovers and letting them delete departures. A stale or false handover would spread and hide an outage, which is a wrong answer. Comparing departure times fails too: a suspended neighbor records the time at which it resumes.
- **Cost:** A record of `departures.bin` and `DEPARTURES` grows from 40 to 57 bytes. No release has either. The file is also written after a drained neighbor stops. A cancellation and failure that both fall within the 30 s (plus clock offset) in which a partitioned observer detects the departure look like a missed drain, and that observer's restart no longer clears the handover.
- **Tests:** `TestListingIsCompleteAfterTwoNeighborsMissedADrain`, `TestRestoredHandoversDoNotCoverLaterFailures`.
