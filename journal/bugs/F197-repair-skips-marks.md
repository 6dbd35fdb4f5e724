# F197: A repair never retried the mark of a chunk

- **Found by:** A review of the code (a model).
- **Showed:** A chunk of a failed upload was repaired while no voter answered. After its publisher's revocation, the drain of a holder failed (F75).
- **Cause:** The write was dropped after 8 s, or at once while 1,024 others were pending.
- **Fix:** The node keeps the latest 32,768 such keys in memory, and retries them in sequence, with a pause of a minute after each failure.
- **Cost:** About 5 MB at that limit, and one write a minute during an outage of the voters.
- **Test:** TestDrainPassesAnUnsavedChunkThatWasRepairedWithoutVoters, TestMarksBeyondTheLimitOfPendingWritesAreWrittenLater.
