# F6: `put` left out entries that it could list but not `lstat`

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** With a damaged ext4 directory index, `put` exited 0 with 924 of 1,000 files.
- **Cause.** The listing took ENOENT for a concurrent deletion.
- **Fix.** After a failed `lstat` the directory is listed again. A name that is still there is a finding of the scan, which `--exclude` can leave out; `get` fails on one. A twin: an entry that was moved or removed between the scan and the upload vanished silently. The upload now checks that it has read every scanned entry.
- **Cost.** 8 bytes of memory for each entry. An upload fails if a selected entry is removed while it runs.
- **Tests.** `TestListedEntryWithoutMetadataIsAFinding`, `TestEntryRemovedAfterTheScanFailsTheUpload`.
