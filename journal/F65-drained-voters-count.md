# F65: Drained voters counted as down

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** With 4 drained and 1 offline, names and absent keys timed out.
- **Cause:** A compaction needs every active voter.
- **Fix:** Denials of names no longer count voters that have left. **Open for absent keys:** the 4, restored from backups and cut off with the offline voter, are a write quorum of the earlier list, and the others cannot tell.
- **Cost:** None.
- **Test:** TestNamesWorkAfterDrainsWhileAVoterIsDown; expected failure: TestNotFoundAfterDrainsWhileAVoterIsDown.
