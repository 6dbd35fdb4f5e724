# F9: takedowns and revocations were acknowledged before they were saved

- **Found by** an independent tester (a model), on the leads of other reports.
- **Symptom.** On 6 nodes with full disks, `takedown` and `announce` exited 0, and a restart lost both.
- **Cause.** A failed write was logged and never repeated, and the answer confirmed the statement in memory.
- **Fix.** Both use one `disk.StateWriter`, which retries every 5 s. An answer lists only saved takedowns as known, and a revocation that is not saved gets `busy`. Released commands read both as a missing confirmation. Readers still get the unsaved takedowns.
- **Cost.** An answer waits for a sync, or 3 s on a hung disk. Released nodes still confirm from memory.
- **Tests.** `TestUnsavedAnnouncementsAreUnconfirmedAndSavedLater`.
