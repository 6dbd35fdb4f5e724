# F188: A start from a backup left a gap in the current directory

- **Found by:** An independent tester (a model), on the fix of F177.
- **Showed:** 5 of 8 voters ran from old backups, and then from their unchanged directories. Names and absent keys timed out.
- **Cause:** All directories of a key share a checkpoint, which kept the gap of the backup, but not the digest of the lost marks.
- **Fix:** The checkpoint keeps that digest until the node stores a mark, and a journal with that digest does not inherit the gap. **Open if 5 backups store a mark,** even a copy from another backup. Keeping the digest then would deny uploads that only the backups have acknowledged: a digest cannot show that one set contains another. A bounded list of those marks in the checkpoint would narrow this, and was not tried.
- **Cost:** Up to 10 bytes for each shard in a checkpoint.
- **Test:** TestCurrentJournalClosesTheGapOfABackup, TestGapRemainsAfterABackupHasAcknowledgedAMark; expected failure: TestCurrentJournalClosesTheGapOfABackupThatHasCopiedMarks.
