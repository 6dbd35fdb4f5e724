# K12: A second founding denies saved files

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** 5 bootstrap peers restarted with only their keys and `--founder`, cut off. Seed 1002 of TestUnconfirmedRepairsUnderRandomFaults was the same fault: a bootstrap peer with a backup from before the upgrade founded again with a node that was upgraded later, while the only other voter was silent, and the two denied a name.
- **Cause:** They have the files, flags and messages of a network without lists.
- **Fix:** A node takes its lists from its checkpoint (see F57), and so does not found again. A first version also did that for a node that was moved to other bootstrap peers without its journal, which then never became ready. **Open if the machines were also rebooted or replaced.** In one history the 5 have lost their disks; in the other they are a new network whose keys were copied to its machines, which has to be founded. Their files, flags and messages are the same. Excluding such upgrades from the random tests narrowed their workload, and is undone. Seed 70 of TestCheckpointsUnderRandomFaults now has that history: the only bootstrap peer reboots with a backup from before the upgrade at 8.6 s, another node is upgraded at 8.7 s, and the only other node with a list is cut off until 36 s. The two have the state of a first upgrade with one node offline.
- **Cost:** None.
- **Test:** TestEmptiedBootstrapPeersWithCheckpointsDoNotFoundAgain; expected failures: TestNoDenialAfterEmptiedBootstrapPeersAreCutOff, and that seed.

**Fixed** by [signed founding](../signed-founding.md). Tests: `TestNoSecondFounding`, `TestNoDenialAfterEmptiedBootstrapPeersAreCutOff`, and seed 70 without an exception.
