# F111: a range got 504 without the file's first chunk

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** A range of intact chunks failed.
- **Cause.** The content type needed the first block.
- **Fix.** Such a range waits 5 s for it, and is then served with the type of its extension or `application/octet-stream`, uncacheable.
- **Cost.** Such a range starts 5 s late, and is not cached.
- **Tests.** `TestRangeDoesNotNeedTheFirstChunk`.
