# F65: Drained voters counted as down

- **Found by:** An independent tester (a model), on the operator's tools. Another found the effect on listings (F143).
- **Showed:** With 4 drained and 1 offline, names and absent keys timed out, and `catalog` exited 4.
- **Cause:** A compaction needs every active voter.
- **Fix:** Denials of names, and listings, no longer count voters that have left. **Open for absent keys.** Let X be the offline voter, which has not heard of the drains. In history 1, the 4 are restored from disk snapshots of before their drains, and are cut off with X and a writer. These 5 have the state of the survivors of a mass failure after a reboot, which must accept a write. In history 2, all 5 are switched off. The other voters have the same state in both, and history 1 has only 4 old disks, so they must not deny in either. A checkpoint ends with the reboot, and a wider write needs voters that the 5 cannot reach. Expiring X at once would end the timeouts, but would make history 1 a false not-found, so that was rejected. Neither a signed leave nor the deletion of its key helps: the snapshot precedes both. With 2 to 4 voters offline, history 1 needs even fewer old disks.
- **Cost:** Absent keys time out until X returns, expires after 24 hours, or a repair runs.
- **Test:** TestNamesWorkAfterDrainsWhileAVoterIsDown, TestListingIgnoresVotersThatHaveLeft; expected failure: TestNotFoundAfterDrainsWhileAVoterIsDown.

**A stated limit** of docs/not-found.md; see [voter limits](../voter-limits.md).
