# F102: `check` called files unreadable while their holders were busy

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** Intact files had margin -1 under load.
- **Cause.** A holder that was busy for 3 s counted as none.
- **Fix.** A chunk without a proved replica is fetched if a holder is busy, as it was for a damaged one. Busy holders still do not count as live replicas.
- **Cost.** `check` downloads such a chunk.
- **Tests.** `TestCheckReadsAChunkWhoseHoldersAreBusy`.
