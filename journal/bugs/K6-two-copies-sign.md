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
- **Failed attempts.** Each ended this denial in the simulator, and was undone. Not counting intact voters in a merge restored F57: `TestNotFoundAfterARestartWhileVotersAreDown` failed. Requiring a sixth voter for a write if one of the 5 is neither merged nor intact refused the writes of 5 rebooted survivors: `five_survivors_restart` of `TestScriptedFaults` failed.
- **Why no fix exists.** Take a voter V, 4 voters W and the others R, with W cut off from R.
  1. V restarts beside R. Only 4 voters are down, so R and V have to deny an absent key. That is F57's fix.
  2. V is moved beside W. These are 5 voters with their disks, so they have to accept a write.
  3. V restarts beside R, and its copy starts beside W.

  No message crosses, so in 3 the side of R has the files and messages of 1, and the side of W those of 2. One denies the key that the other has accepted. A delay or a shorter life of the checkpoint changes only the time, since the partition can outlast either. A voter would have to be tied to its machine, which ends 2, or have to wait for W, which ends 1.
- **Test.** `TestNoDenialAfterACopyOfAVoterHasAcknowledgedWrites` is expected to fail, and asserts that there is no denial without the checkpoint.

**A stated limit** of docs/not-found.md; see [voter limits](../voter-limits.md).
