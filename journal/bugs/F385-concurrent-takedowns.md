# F385: concurrent takedowns left the other files of a tree without parity

- **Found by** an independent tester (a model), on the operator's tools, and by a developer (a model).
- **Symptom.** Two takedowns in one tree, or a takedown and an undo, ran at once. Both exited 0 without a `parity_error`, and the margin of the readable files fell to 0. The loss of one chunk then destroyed a file.
- **Cause.** `takedown` read the blocked ranges once, before it published its statement. Each new group thus had the other command's file, or lacked the restored one.
- **Fix.** After its publication, `takedown` refreshes the statements, and repeats the replacement if they differ. Every command publishes before it refreshes, so the last to refresh has all statements. A statement that a refresh misses because only a few peers have it is still being published, and its own command refreshes later. A failed refresh sets `parity_error`.
- **Cost.** One more round of pings. Concurrent commands save a further group.
- **Tests.** `TestConcurrentStatementsKeepTheParityOfReadableFiles`, `TestManyConcurrentTakedownsKeepTheParityOfAnotherFile`, `TestTakedownWithoutARefreshReportsAParityError`. An undo during an upload was suspected too, but `TestUndoDuringAnUploadGivesTheRestoredFileParity` passes without the fix.
