# F171: `get --keep-going` omitted files that `check` called readable

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** A group with one parity chunk lost a pack and a 100-byte chunk. `check` reported 2 unreadable files, and `get --keep-going` omitted 31 more.
- **Cause.** The margin was computed for a file's range, but a directory download decodes a whole pack, in which a shard that lacked one block was an erasure throughout.
- **Fix.** After such a failure, each block is decoded by itself from the shards that have it. The margin is computed for each block too, because it also called files unreadable that `cat` read. See also F172.
- **Same mistake elsewhere.** A resumed `get --keep-going` omitted the intact files of a damaged pack, because a resumed fetch does not report the blocks that it reuses. It now fetches them again.
- **Cost.** A reconstruction that fails can read the group's range a second time.
- **Tests.** `TestAuditAgreesWithGet`, `TestResumedKeepGoingKeepsTheIntactFilesOfAPack`.
