# K6: Two running copies of a node sign receipts (open)

- **Found by** an independent check (a model).
- **Symptom.** Until they detect each other, both sign, and each new replica is in only one of the two directories.
- **Why no fix exists.** A copy whose original is cut off sees exactly what a node sees that has been moved to another machine, and that one has to sign. A wait before the first receipt only covers originals that are reachable, and would refuse uploads after every restart.
- **Mitigation.** A survivor with no chunk nearby kept the other's receipts until its next audit, up to 6 hours later. It now audits once the other has been gone for a minute, so the replicas are replaced within minutes.
- **Tests.** `TestReplicaOfAStoppedCopyIsReplaced`; `TestCopyOfAnUnreachableNodeSignsNothing` is expected to fail.

## A voter's copy can cause a false not-found

- **Found by** a developer (a model), in a comparison of the assumptions with those of f5e6ecf. It was shown only in the voters' simulator.
- **Symptom.** One of 12 voters stops. Its copy on another machine acknowledges writes in a partition with 4 other voters, and those 5 stop. The original restarts within 10 minutes, merges, and completes a read quorum that lacks the marks.
- **Cause.** Its checkpoint ([F57](F57-restart-with-absent-voter.md)) cannot show the copy, so it counts as intact. Without a checkpoint, as in f5e6ecf, it does not merge. By the same rules, an original that keeps running stays merged in both releases; that case was not run.
- **Why it is open.** The running voters have the same state as after a plain restart while 4 are down, for which not-found is promised. Not counting intact voters would restore F57 for every restart, and would not cover an original that keeps running. No fix was attempted.
- **Test.** `TestNoDenialAfterACopyOfAVoterHasAcknowledgedWrites` is expected to fail, and asserts that there is no denial without the checkpoint.
