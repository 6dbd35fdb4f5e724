# F86: A drain on a read-only disk let the directory exceed its quota

- **Found by** an independent tester (a model), on storage.
- **Symptom.** After a remount, `drain --cancel` and further uploads, a directory with a quota of 20 MB had 26.3 MB.
- **Cause.** The quota of a file that could not be deleted was freed.
- **Fix.** The file stays charged, and the store's monitor deletes it once it can. Rebalancing takes the same path.
- **Cost.** Memory for each such file.
- **Tests.** `TestUndeletedFileIsChargedUntilItIsDeleted`, `TestChunkThatIsStoredAgainOutlivesItsUndeletedFile`.
