# F700: A damaged sixth or seventh replica is not replaced

- **Found by** running the tests of takedowns with the default of 7 replicas instead of 5.
- **Symptom.** One of the 7 replicas of a blocked chunk was truncated. The chunk had 6 intact ones for the 16 minutes that were observed.
- **Cause.** A holder that cannot rewrite its replica calls `ReplaceDamagedReplica`, which asks for copies only while fewer than 5 are verified. No request may ask for optional replicas, and the co-holders' scans count the damaged holder as present.
- **Fix.** The damaged holder reports the shortage to another, and a request may ask for as many replicas as its receiver would keep itself.
- **Test.** `TestDamagedOptionalReplicaOfABlockedChunkIsReplaced`.
