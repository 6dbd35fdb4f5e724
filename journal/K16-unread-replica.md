# K16: `check` counted a damaged replica as verified

- **Found by** review of the documented limits (a model).
- **Symptom.** An overloaded or first-release holder of a damaged replica was `verified` unless the random block was the damaged one. With 8 damaged replicas on first-release processes, `check` exited 0.
- **Cause.** Without a turn on its disk, or after a read error, a holder answered as if it had read the replica. The first release never reads it.
- **Fix.** A holder confirms a completed read, or says that it had no turn and is asked again for a minute. Without either statement, the checker transfers the replica. It then found all 8. A stalled transfer repeats the survey and resumes, and ends as `busy`.
- **Cost.** A check waits for slow disks. With 4 of 10 nodes on an earlier release, it transfers 2.1 to 2.5 times the content. 256 MiB took 2.7 s instead of 0.9 s on loopback, and 105 MiB took 55 s instead of 1.1 s from uplinks of 10 Mbit/s. No holder became `busy` at 1 Mbit/s. Beside 12 readers on uplinks of 4 Mbit/s, one check of 12 MiB took over 400 s instead of 5 s.
- **Still open.** A dishonest holder can confirm a read that it has not made, which only a transfer of every replica would show. Nobody can transfer taken-down blocks: for those, a second-release holder counts if it answers within 3 s, which it also does without a read once 256 queries are pending. `network health` and background repair keep to one block, because 200 sampled chunks would cost up to 1.6 GB, and repair has a rate limit.
- **Tests.** `TestOverloadedHolderIsVerifiedOnlyAfterReadingItsReplica`, `TestEarlierReleaseHolderIsVerifiedOnlyWithAnIntactReplica`, `TestInterruptedTransferIsNoEvidenceOfDamage`, `TestTransferCoversTheBlocksAroundATakedown`. `TestFalseConfirmationOfAReadIsDetected` is expected to fail.
