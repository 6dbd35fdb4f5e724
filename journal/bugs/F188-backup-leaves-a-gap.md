# F188: A start from a backup left a gap in the current directory

- **Found by:** An independent tester (a model), on the fix of F177.
- **Showed:** 5 of 8 voters ran from old backups, and then from their unchanged directories. Names and absent keys timed out.
- **Cause:** All directories of a key share a checkpoint, which kept the gap of the backup, but not the digest of the lost marks.
- **Fix:** The checkpoint keeps that digest, and up to 1,024 marks of each shard that the node stores afterwards. A journal with that digest gets those marks, and does not inherit the gap. **Open if 5 backups store more,** even copies from another backup. Keeping the digest then would deny uploads that only the backups have acknowledged: a digest cannot show that one set contains another. Copies cannot be exempt, because a handoff counts a voter that has copied its marks.
- **Cost:** Up to 9 kB for each shard in a checkpoint while it has a gap, and twice that during a write.
- **Test:** TestCurrentJournalClosesTheGapOfABackup, TestCurrentJournalClosesTheGapOfABackupThatHasCopiedMarks, TestCurrentJournalGetsTheMarksThatABackupHasAcknowledged, TestGapRemainsAfterABackupHasAcknowledgedTooManyMarks; expected failure: TestCurrentJournalClosesTheGapOfABackupThatHasCopiedManyMarks.

**A stated limit** of docs/not-found.md; see [voter limits](../voter-limits.md).
