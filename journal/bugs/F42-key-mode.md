# F42: a new key took the mode of an existing temporary file

- **Found by** an independent tester (a model), on the leads of other reports.
- **Symptom.** Beside a `KEY.tmp` of mode 0644, `publisher issue` consumed that file and wrote a world-readable key.
- **Cause.** The temporary file had a fixed name, and was opened without `O_EXCL`.
- **Fix.** Key files go through `disk.EditFile` (F40). A node's own files keep the fixed name, which bounds what crashes leave behind, but create it exclusively.
- **Cost.** None.
- **Tests.** `TestKeyFileLeavesOtherFilesAlone`.
