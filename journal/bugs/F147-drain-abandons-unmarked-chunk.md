# F147: A drain set aside a saved chunk, and advised deleting the directory

- **Found by** an independent tester (a model), on storage.
- **Symptom.** The first release saved a file during a rollback, which writes no mark, and its publisher was revoked. All 5 holders drained with exit code 0, and the file was not found.
- **Cause.** The fix of F75 took the voters' denial alone as proof that the upload had never finished.
- **Fix.** The provider tables have to agree: a receipt with a writer's nonce, 5 signers on record, or fewer than 5 complete tables keep the chunk, and the drain fails. If a chunk is set aside, `drain` says so and advises keeping the directory. That covers a false denial of a chunk whose original records are all lost too.
- **Cost.** A lookup for each such chunk. F75 is open again for chunks that were repaired before the revocation.
- **Tests.** `TestDrainKeepsAnUnmarkedChunkThatAWriterHasAnnounced`.
