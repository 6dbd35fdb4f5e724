# K16: `check` counted a damaged replica as verified

- **Found by** review of the documented limits (a model).
- **Symptom.** An overloaded or first-release holder of a damaged replica was `verified` unless the random block was the damaged one. With 8 damaged replicas on first-release processes, `check` exited 0.
- **Cause.** Without a turn on its disk, or after a read error, a holder answered as if it had read the replica. The first release never reads it.
- **Fix.** A holder confirms a completed read, or says that it had no turn and is asked again for a minute. Without either statement, the checker transfers the replica. It then found all 8. A stalled transfer repeats the survey and resumes, and ends as `busy`.
- **Cost.** A check waits for slow disks. With 4 of 10 nodes on an earlier release, it transfers 2.1 to 2.5 times the content. 256 MiB took 2.7 s instead of 0.9 s on loopback, and 105 MiB took 55 s instead of 1.1 s from uplinks of 10 Mbit/s. No holder became `busy` at 1 Mbit/s. Beside 12 readers on uplinks of 4 Mbit/s, one check of 12 MiB took over 400 s instead of 5 s.
- **Second fix.** Three cases still counted an unread replica of an honest holder. A survey now calls such a replica `unverified`, and only a proof makes it `verified`.
  - The last first-release replicas of a short chunk, which must not be read (F254), stay `unverified`. On real processes, 3 damaged ones were `verified` before; now they are `unverified`, and all 3 files remain.
  - `network health` cannot transfer 200 chunks in a minute, and reports those chunks separately, with an upper bound.
  - With 256 pending queries, the second release answers at once without a read, and nobody can transfer taken-down blocks. The checker now asks it for a receipt, which it signs only after verifying its replica. Leaving these replicas `unverified` made every check of such a pack fail. Only a test shows this case: on real processes, 30 concurrent checks made the holder `busy` instead.
- **Its cost.** Two more requests to each such holder of a chunk with a takedown. Until the upgrade, `network health` has only upper bounds for most chunks, and `catalog check` lists a short chunk with only first-release holders as at risk. The margins in JSON assume that such a chunk is intact, and `unverified_count` says so.
- **Still open, and impossible for a dishonest holder.** We tried transferring every replica. That found a holder that only lies about its read, but not one that fetches each requested block from another holder. All replicas have the same public bytes, so that holder's answers equal an honest one's, and a deadline would fail slow honest links first. The attempt took 32 s and 181 MiB instead of 0.4 s and 0.8 MiB, for 32 MiB on uplinks of 10 Mbit/s. It proves no stored replica, so it was removed.
- **Tests.** `TestOverloadedHolderIsVerifiedOnlyAfterReadingItsReplica`, `TestEarlierReleaseHolderIsVerifiedOnlyWithAnIntactReplica`, `TestInterruptedTransferIsNoEvidenceOfDamage`, `TestTransferCoversTheBlocksAroundATakedown`, `TestCheckDoesNotReadAllOfALastReplicaOfTheFirstRelease`, `TestNetworkSurveyCountsNoUnreadReplicaAsLive`, `TestUnverifiedChunkIsNeitherLiveNorFetched`. `TestFalseConfirmationOfAReadIsDetected` is expected to fail.
