# K10: A chunk is denied after 5 voters are restored

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** 5 nodes took a write in a partition, and were restored from backups.
- **Cause:** Every mark, replica and record of the chunk is gone.
- **Fix:** **Open.** Every node has the state of a history without the write, in which not-found is promised.
- **Cost:** None.
- **Test:** Expected failure: TestNoDenialAfterAWriteQuorumGetsOldDisks.
