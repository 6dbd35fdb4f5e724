# F103: `check` called a tree readable whose root was only in a cache

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** Through a local node that had cached the lost root, every file was readable.
- **Cause.** A margin ignored the manifests above a file.
- **Fix.** It includes the root and the pages down to the entry. A parity list or page counts only with a live replica. A related fault: `FS` resolved names in its last directory without the takedown check of the root, and now applies it.
- **Cost.** A file's margin is at most that of its pages.
- **Tests.** `TestAuditCountsLostManifestsThatAreCached`, `TestAuditAgreesWithGet`, `TestFSAppliesATakedownOfItsRootToACachedParent`.
