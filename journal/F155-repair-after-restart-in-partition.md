# F155: The repair of an upgrade misses a partition after a restart

- **Found by:** An independent tester (a model), on the fix of F138.
- **Showed:** Upgraded nodes were restarted in a partition and repaired without a confirmation. They then denied saved files.
- **Cause:** A restart empties the routing table. The first fix compared the number of recorded holders with 4 times that of the nodes, which few records never exceed. A terminal skipped both checks, and asked nothing if all voters answered.
- **Fix:** The repair probes samples of the recorded holders, the remembered peers and the bootstrap peers, through relays too, and needs over half of each. A terminal asks otherwise. **Open if most of each set is on the same side,** as when the bootstrap peers are upgraded in a partition, with no record of the other side. They then have the files and messages of a whole small network, in which the repair has to restore not-found. Requiring `--yes` for every upgrade would give the same denial once scripts pass it, and would turn off these checks for them.
- **Cost:** Such a repair takes about 15 s longer if a sampled node is offline, and needs `--yes` if half of a set is. Its answers for shard 0 grow by up to 3.3 kB.
- **Test:** TestUpgradeRepairNeedsMostRecordedHolders, TestUpgradeRepairNeedsMostRememberedPeers, TestUpgradeRepairReachesHoldersBehindNAT, TestRepairWarnsOfAPartitionWithoutUnresponsiveVoters; expected failure: TestNoDenialAfterTheRepairOfAnUpgradeThatKnowsNoOtherNode.
