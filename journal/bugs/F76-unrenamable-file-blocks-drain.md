# F76: One chunk file that could not be renamed blocked a drain

- **Found by** an independent tester (a model), on storage.
- **Symptom.** With one damaged ext4 inode, every drain exited 1, although 5 other nodes had the chunk.
- **Cause.** Only EROFS let a handoff proceed in memory.
- **Fix.** Every lasting error of the rename or the deletion does. That is safe, because a restart ends the handoff too.
- **Cost.** While such a file remains, the drained state lasts only until a restart, as on a read-only disk.
- **Tests.** `TestUndeletedFileIsChargedUntilItIsDeleted`.
