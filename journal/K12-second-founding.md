# K12: A second founding denies saved files

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** 5 bootstrap peers restarted with only their keys and `--founder`, cut off.
- **Cause:** They have the files, flags and messages of a new network whose keys were copied to its machines.
- **Fix:** **Open.** That network has to be founded, and no node can tell the two apart.
- **Cost:** None.
- **Test:** Expected failure: TestNoDenialAfterEmptiedBootstrapPeersAreCutOff.
