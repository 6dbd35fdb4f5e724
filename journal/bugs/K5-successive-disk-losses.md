# K5: Successive disk losses outran repair

- **Found by** an independent check (a model).
- **Symptom.** On 14 processes, two holders of a chunk returned with empty disks every 45 s. It had 3, 1 and then 0 replicas.
- **Cause.** A withdrawal was acted on only at the record keepers' next scan, up to 3 minutes later, and only for holders that had been probed.
- **Fix.** The two closest record keepers report the shortage 2 s after a withdrawal. The same run has 5, 5 and 5 replicas.
- **Remaining.** A holder withdraws nothing in its first 25 s, in which it may be an old copy of a live node. Five losses within about 30 s still destroy a chunk. So can holders that never return: today's `hostile` simulation loses no chunk in 6 seeds, and urgent repair below 4 replicas, which was tried, lost 59 in one of them for 15% more traffic.
- **Cost.** A disk that returns late, after a start without it, finds its replicas replaced sooner. `TestRestoredHoldersCorrectTheirRecords` and `TestReplicaIsFoundAgainAfterAnOldCopyOfItsNodeHasRun` relied on the delay. They now stop repair with a rate of 1 B/s, and have the same timing and assertions. The second also runs with the default repair, where the withdrawal is too brief to assert. So does the first, as `TestRestoredHoldersGetTheirReplicasAgain`: after a repair, an old disk and a clock regression, one record is still outdated at 30 s, and all 5 replicas are back within 2 minutes. That delay was not traced.
- **Test.** `TestRepairOutrunsTheLossOfTwoDisksEvery45Seconds`; `TestRepairOutrunsTheLossOfOneDiskEverySecond` is expected to fail. Both run with 5 and 7 replicas. The earlier interval of 5 s now destroys the chunk in 2 of 24 runs, so neither result can be asserted.
- **Closed** as a limit in docs/maintenance.md: no repair outruns the loss of all holders at once. Holders that vanish together are now replaced after 5 minutes, and content without parity has 7 replicas. See [repair-by-risk.md](../repair-by-risk.md).
