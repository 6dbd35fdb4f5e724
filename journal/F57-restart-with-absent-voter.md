# F57: Restarted voters never merged while one was down

- **Found by:** An independent tester (a model), on names and voters.
- **Showed:** Names and absent keys timed out, and nodes reported `caught_up`.
- **Cause:** All marks had the merge quorum of a write to 5 voters.
- **Fix:** Names have a wider write and a smaller merge quorum, and `caught_up` waits for the merge. **Open for absent keys.** In one history, 5 voters restart in a partition and acknowledge a write; 4 are restored from snapshots, and the fifth stops. In another, the same voters restart and stop without a write. All running nodes have the same state in both, and the promises require the write and forbid its denial, so the second must time out too. A record of a clean shutdown does not help, since a snapshot has it.
- **Cost:** `/ready` fails until the absent voter returns, expires or is replaced. The first denial for a client of f5e6ecf needs a sync, and permanently ends the gain in lists of up to 14.
- **Test:** TestNamesWorkAfterARestartWhileVotersAreDown, TestNarrowWriteIsNotDeniedAfterARestart; expected failure: TestNotFoundAfterARestartWhileAVoterIsDown.
