# F180: Drains exited 0, and left 5 expired seats

- **Found by:** An independent tester (a model), on the fix of leave-before-merge.md.
- **Showed:** With 1 of 12 voters down, 5 others rebooted, drained and stopped. Names and absent keys timed out after it returned too.
- **Cause:** A voter that could not merge closed its seat as expired, and its drain succeeded. A compaction may miss only 4 expired voters. Drains with full disks had the same effect.
- **Fix:** A reachable voter without a gap keeps its seat until it is merged or intact. No drain succeeds while its node knows that it is one of 5 expired voters.
- **Cost:** Those drains fail after 2 minutes, and have to be repeated. That includes a new or rebooted voter while 4 are down.
- **Test:** TestDrainsWhileAVoterIsDownNeedNoRepair, TestUnmergedVoterKeepsItsSeatInADrain.
