# K16: `check` counted a damaged replica as verified

- **Found by** review of the documented limits (a model).
- **Symptom.** An overloaded holder of a damaged replica was `verified` unless the random block was the damaged one.
- **Cause.** Without a turn on its disk, it answered as if it had read the replica.
- **Fix.** It says that it has not, and is asked again for a minute. After that it is `busy`. A withheld replica is read by its holder in the same way. **Still open** for holders that are dishonest or run an earlier release: their answers are those of an intact holder, so only a transfer of every replica, five times the content, would tell.
- **Cost.** A check waits for slow disks.
- **Tests.** `TestOverloadedHolderIsVerifiedOnlyAfterReadingItsReplica`, and `TestFirstReleaseHolderIsVerifiedOnlyWithAnIntactReplica` as an expected failure.
