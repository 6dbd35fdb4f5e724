# F138: The repair of an upgrade in a partition denied saved files

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** 5 upgraded nodes of 60 were cut off and repaired without a confirmation.
- **Cause:** Half of the nodes had to supply their keys, but only those that answered were counted.
- **Fix:** Each node reports the size of its routing table, and how much of it is live. An unconfirmed repair that depends on inventories refuses if most nodes know at least twice as many as answer. Tables keep their closest 60 unresponsive entries for 7 days; after that, the side looks like a small network. A tester then restarted the nodes in the partition, which empties their tables (F155), so the repair also refuses if their provider records name over 4 times as many holders as nodes answer. A restarted side with a quarter of the holders, or with few records, still passes.
- **Cost:** After the loss of half of the nodes, the repair of an upgrade needs `--yes`.
- **Test:** TestUnconfirmedRepairAfterAnUpgradeNeedsMostKnownNodes, TestUnconfirmedRepairCountsTheHoldersOfNodesThatStartedInAPartition.
