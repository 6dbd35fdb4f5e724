# K10: A chunk is denied after 5 voters are restored

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** 5 nodes took a write in a partition, and were restored from backups.
- **Cause:** A merge with all voters assumed that one holder had kept its disk.
- **Fix:** A voter whose checkpoint (see F57) counts more marks than its journal has a gap. 5 gaps block merges and compactions until a repair. **Open if the machines were also rebooted or replaced:** every node then has the state of a history without the write, in which not-found is promised.
- **Cost:** After 5 voters of a shard are restored at once, absent keys time out until `network repair`, unless the other voters have exactly the lost marks.
- **Test:** TestRestoredWriteQuorumDeniesNothingBeforeARepair, TestRestoredVotersRecoverTheirMarksFromOthers; expected failure: TestNoDenialAfterAWriteQuorumGetsOldDisks.

**A stated limit** of docs/not-found.md; see [voter limits](../voter-limits.md).
