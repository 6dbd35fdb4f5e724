# F114: False not-found after a rollback and a second upgrade

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** After a rollback of all nodes, uploads and a second upgrade, a partition gave a false not-found.
- **Cause:** The old lists were still complete, although the first release had acknowledged uploads without marks.
- **Fix:** A voter whose `providers.db` has changed since its last import has a gap. 5 gaps block the merge, so absent keys time out, `status` says so, and a plain repair adds the marks. Uploads among fewer rolled-back voters remain K9.
- **Cost:** A second upgrade of 5 or more voters of a shard needs `network repair`, even without uploads.
- **Test:** TestSecondUpgradeNeedsARepairBeforeNotFound, TestSecondUpgradeDeniesNothingBeforeARepair.
