# F133: an abandoned entry made its name time out

- **Found by** an independent tester (a model), on the core.
- **Symptom.** A publication was killed with one replica, and the next was acknowledged. When that replica's node stopped, the name timed out.
- **Cause.** The fix of F25 treats every undelivered chunk as a possible edition, and the next writer had not seen this one to supersede it.
- **Fix.** A writer marks its attempt before it sends the entry, and its completion before it acknowledges. A chunk with only the first was never acknowledged. Counting its provider records was rejected, as records of lost disks are withdrawn.
- **Cost.** 4 more marks for a publication, in the same round trips.
- **Tests.** `TestUndeliveredEntryOfACrashedWriterDoesNotBlockItsName`.
