# F155: The repair of an upgrade misses a partition after a restart

- **Found by:** An independent tester (a model), on the fix of F138.
- **Showed:** Upgraded nodes were restarted in a partition and repaired without a confirmation. They then denied saved files.
- **Cause:** A restart empties the routing table. The first fix compared the number of recorded holders with 4 times that of the nodes, which few records never exceed. A terminal skipped both checks, and asked nothing if all voters answered.
- **Fix:** The repair probes samples of the recorded holders, the remembered peers and the bootstrap peers, through relays too, and needs over half of each. The first repair of an upgrade also needs all but 4 of each, since a minority of 5 can hold a chunk. A terminal asks otherwise.
- **Open: each sample has under 5 nodes of the other side,** as when the bootstrap peers are upgraded in a partition, with no record of it. In one history, those up to 4 nodes are stopped and no others exist. In the other, they are cut off with nodes that joined and saved a chunk there. No message crosses, so the repair and its nodes have the same files and messages in both, and in the first it has to restore not-found.
- **Open, and only costly:** A sample has 48 nodes, so it can miss a small part of a large network. The repetition of an interrupted repair needs only half, because its list does not show whether it follows an upgrade, and other repairs have to work with 5 nodes down. Requiring `--yes` for every repair would close all of these by definition, but would give the same denial once scripts pass it, and would turn off these checks for them.
- **Cost:** Such a repair takes about 15 s longer if a sampled node is offline, and needs a confirmation if half of a set is, or after an upgrade 5 of a sample. That is usual in a large network with churn. Its answers for shard 0 grow by up to 3.3 kB.
- **Test:** TestUpgradeRepairNeedsMostRecordedHolders, TestUpgradeRepairNeedsMostRememberedPeers, TestUpgradeRepairNeedsAllButFourKnownNodes, TestUpgradeRepairReachesHoldersBehindNAT, TestRepairWarnsOfAPartitionWithoutUnresponsiveVoters; expected failure: TestNoDenialAfterTheRepairOfAnUpgradeThatKnowsNoOtherNode.

**Fixed:** every repair that takes its marks from inventories needs a confirmation, and the samples are deleted ([signed founding](../signed-founding.md)). Tests: `TestNoDenialAfterTheRepairOfAnUpgradeThatKnowsNoOtherNode`, script `repair_of_first_release_data`.
