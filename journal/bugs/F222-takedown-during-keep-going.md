# F222: a takedown during `get --keep-going` skipped the rest of its pack

- **Found by** an independent tester (a model), on readers.
- **Symptom.** 56 other files of 200 were left out, and reported as blocked.
- **Cause.** One fetch covered all of them, and its error applied to each.
- **Fix.** Only the files that overlap the takedown are skipped, and the unwritten blocks of the others are fetched again.
- **Cost.** The rest of the pack is fetched again.
- **Tests.** `TestTakedownDuringADownloadSkipsNoOtherFile`.
