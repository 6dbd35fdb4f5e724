# F201: A write to a recent backup leaves a gap in the current directory

- **Found by:** An independent tester (a model), on marks.
- **Showed:** 5 of 8 voters ran from backups, acknowledged 2 uploads, and returned to their current directories. Absent keys timed out in 1 to 3 shards.
- **Cause:** The checkpoint records the marks that a backup stores (F188) only in a shard where the backup has a gap.
- **Fix:** **Open,** and not attempted. The record is valid only during a gap, and a merge ends both. Without a gap it needs another lifetime, and an error there would close a gap wrongly and deny a saved chunk. The present result is a timeout.
- **Cost:** None: nothing changed.
- **Test:** Expected failure: TestCurrentJournalGetsTheMarksThatAnEqualBackupHasAcknowledged.

**Fixed** for marks: the record now begins at every start with another journal, and outlasts the gap ([voter limits](../voter-limits.md)). Its test asserts the promise.
