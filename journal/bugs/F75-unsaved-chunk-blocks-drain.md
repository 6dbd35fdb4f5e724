# F75: After an interrupted upload and a revocation, a holder could not be drained

- **Found by** an independent tester (a model), on storage.
- **Symptom.** Every drain exited 5 with "1 chunks remain ... publisher revoked".
- **Cause.** The chunk has no mark, so every node refuses it, but a handoff needs 5 receipts.
- **Fix.** A drain to 0 sets such a chunk aside if its handoff fails, its publisher is revoked, the voters deny it and no writer has announced it (F147). It is not deleted, because a denial is false if the voters' assumptions fail: the file stays, retired and charged to the quota, and a canceled or failed drain restores it.
- **Second fix.** A chunk that was repaired or handed off before the revocation had 5 signers on record and no mark, so it was neither accepted nor set aside. A repair or handoff that takes a chunk from under 5 known holders to 5 now writes its mark, for which it waits up to 8 s. `TestDrainPassesAnUnsavedChunkThatWasRepairedBeforeTheRevocation` and `TestDrainPassesAnUnsavedChunkThatWasHandedOffBeforeTheRevocation` show it.
- **Remaining.** The drain still fails if the upload stopped between its announcement and its mark, if an older release made the copies, or if no voter answered during the handoff, or before the repairing node stopped (F197). Such a chunk has the same records as a saved one without a mark (F147). `TestDrainPassesAChunkWhoseUploadStoppedJustBeforeItsMark` is expected to fail.
- **Rejected, by analysis.** A handoff that accepts the receipts of the 4 other holders would leave such a saved chunk with 4 replicas that no repair can restore, and the next holder's drain would fail. `network repair --all` writes the mark, and the drain then succeeds.
- **Cost.** The file stays on a drained node. An older release that opens the directory makes it a replica again.
- **Tests.** `TestDrainSetsAnUnsavedChunkOfARevokedPublisherAside`.
