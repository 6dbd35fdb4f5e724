# F138: The repair of an upgrade in a partition denied saved files

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** 5 upgraded nodes of 60 were cut off and repaired without a confirmation.
- **Cause:** Half of the nodes had to supply their keys, but only those that answered were counted.
- **Fix:** Each node reports the size of its routing table, and how much of it is live. An unconfirmed repair that depends on inventories refuses if most nodes know at least twice as many as answer. Tables keep their closest 60 unresponsive entries for 7 days; after that, the side looks like a small network. F155 covers nodes that were restarted in the partition.
- **Cost:** After the loss of half of the nodes, the repair of an upgrade needs `--yes`.
- **Test:** TestUnconfirmedRepairAfterAnUpgradeNeedsMostKnownNodes, TestUnconfirmedRepairCountsTheHoldersOfNodesThatStartedInAPartition.
