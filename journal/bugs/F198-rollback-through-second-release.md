# F198: An upgrade through the second release hid a rollback

- **Found by:** An independent tester (a model), on the operator's tools, as a lead. A unit test confirmed it.
- **Showed:** After a rollback to e0607f3 and a run of f5e6ecf, a node found no change of `providers.db`. It then has no gap (F114), although uploads may lack marks.
- **Cause:** f5e6ecf imports that file, and updates the marker that served as the evidence.
- **Fix:** A second marker, which f5e6ecf does not write. A node that had no `providers.db` or no current build before the rollback lacks it. That remains a case of K9, for which `network repair --all` adds the marks.
- **Cost:** A file of 32 bytes.
- **Test:** TestRollbackIsDetectedAfterAnImportByTheSecondRelease.
