# F176: The partition check failed with many records, and with f5e6ecf

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** An unconfirmed repair of 16 cut-off nodes of 140 led to false not-found.
- **Cause:** Holders were counted in the first 1,024 keys, which have the same few. Nodes of f5e6ecf send no counts, which passed the check.
- **Fix:** Holders are sampled over the whole table, and probed (see F155). Over half of the nodes that can vote have to report their peers.
- **Cost:** The repair of an upgrade needs `--yes` while half of those run f5e6ecf. Each answer to a repair for shard 0 scans the index of the table.
- **Test:** TestUpgradeRepairSamplesTheHoldersOfTheWholeTable, TestUpgradeRepairNeedsNodesThatReportTheirPeers.
