# F227: `put` published excluded files if their `.lumenignore` was removed during the upload

- **Found by** an independent tester (a model), on the library and the commands.
- **Symptom.** `put` exited 0 and counted one excluded entry, which it had published.
- **Cause.** The second walk read the ignore files again, and accepted entries that the scan had not selected. Twins: an ignore file that is truncated, and an excluded entry that is renamed or moved.
- **Fix.** The upload fails at the first entry that is not the scan's next one, before it sends its bytes. Keeping the scan's patterns would not cover a rename. Skipping unscanned entries would silently omit a file that is renamed and replaced, as in a log rotation.
- **Cost.** An upload fails if it finds an entry that was added after the scan and is not excluded. A repeated `put` sends no chunk that is already stored.
- **Tests.** `TestEntryExcludedByTheScanIsNeverSent`. `TestEntryRemovedAfterTheScanFailsTheUpload` now expects an error for an added entry too.
