# F157: A voter that crashes during a write is not intact

- **Found by:** An independent tester (a model), on the fixes of the voters.
- **Showed:** With 4 voters down, SIGKILL during uploads made absent keys time out.
- **Cause:** The checkpoint follows the sync, so the journal has changed since.
- **Fix:** **Open,** with no attempt. A checkpoint before each write, with a checksum of the synced prefix, should prove the journal intact. The inode and a greater size alone do not, since inodes are reused.
- **Test:** Expected failure: TestNotFoundAfterACrashDuringAWriteWhileVotersAreDown.
