# F301: replicas that disappeared while a node was stopped raised no alert

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** After the loss of all chunk files of a stopped node, its log had no warning and `lumen_corrupt_chunks_total` was 0.
- **Cause.** The index is built from file names, so a start knew nothing of earlier files.
- **Fix.** `store.count` has a lower bound of the number of replicas, which a handoff clears first. A start logs and counts the difference. Counting withdrawn receipts instead would raise false alerts after handoffs.
- **Cost.** One synced write of 20 bytes every 10 s while the count changes. A crash within 10 s of a handoff or withdrawal leaves no bound, and neither does a run of an earlier release.
- **Tests.** `TestOpenCountsOnlyReplicasThatDisappearedWhileClosed`.
