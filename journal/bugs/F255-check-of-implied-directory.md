# F255: `check` of a directory covered nothing if its own entry was lost

- **Found by** an independent tester (a model), on the fixes of `check`.
- **Symptom.** It exited 4 with no chunk, while `get --keep-going` wrote the files.
- **Cause.** The fix of F223 covered only `get`.
- **Fix.** Both resolve the path with one function.
- **Cost.** None.
- **Tests.** `TestCheckCoversADirectoryWhoseOwnEntryIsLost`.
