# F57: Restarted voters never merged while one was down

- **Found by:** An independent tester (a model), on names and voters.
- **Showed:** Names and absent keys timed out, and nodes reported `caught_up`.
- **Cause:** A voter could not tell a restart from an old disk, and all marks had the merge quorum of a write to 5 voters.
- **Fix:** Names have a wider write and a smaller merge quorum, and `caught_up` waits for the merge. A checkpoint in `/dev/shm`, which no backup restores, proves a restarted voter intact, and intact voters count in a merge. **Open after a reboot of several voters at once.** In one history, 5 voters reboot in a partition and acknowledge a write; 4 are restored from disk snapshots, and the fifth stops. In another, the same voters reboot and stop without a write. All running nodes have the same state in both, and the promises require the write and forbid its denial, so the second must time out too. A record of a clean shutdown on the disk does not help, since a snapshot has it. Neither does a wider write when more voters are up: the 5 cannot tell the others from dead ones.
- **Cost:** One write of 20 kB to memory for each sync. A checkpoint cannot see a copy of the node on another machine, which is as unsafe as a key that runs twice. It therefore expires after 10 minutes, ends when that copy changes the seat, and never lets a voter deny without a merge. After a reboot, `/ready` fails until the absent voter returns, expires or is replaced. The first denial for a client of f5e6ecf needs a sync, and permanently ends the gain for names in lists of up to 14.
- **Test:** TestNotFoundAfterARestartWhileVotersAreDown, TestRestoredVotersAreNotIntact, TestCheckpointsUnderRandomFaults, TestCheckpointFileProvesOnlyARecentAndUnchangedJournal, TestNamesWorkAfterARestartWhileVotersAreDown, TestNarrowWriteIsNotDeniedAfterARestart; expected failure: TestNotFoundAfterARebootWhileAVoterIsDown.

**A stated limit** of docs/not-found.md; see [voter limits](../voter-limits.md).
