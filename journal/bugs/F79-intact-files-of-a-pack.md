# F79: one unavailable block cost a whole pack

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** `get --keep-going` wrote none of 100 files, and `check` called all unreadable, while `cat` read 98.
- **Cause.** Both judged whole chunks.
- **Fix.** Both judge the blocks of each file.
- **Tests.** `TestKeepGoingWritesTheIntactFilesOfAPack`.
