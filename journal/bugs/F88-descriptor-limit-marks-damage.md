# F88: A lack of file descriptors marked an intact replica as damaged

- **Found by** an independent tester (a model), on storage.
- **Symptom.** EMFILE during a write raised `corrupt_chunk_count`.
- **Cause.** A failure to open the directory counted as a failed sync, also for concurrent writes.
- **Fix.** It fails only that request, whose new file is removed.
- **Cost.** None.
- **Tests.** `TestFailedOpenOfTheDirectoryDamagesNoChunk`.
