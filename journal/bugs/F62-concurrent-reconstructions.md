# F62: concurrent reconstructions waited for each other

- **Found by** an independent tester (a model), on the connectors, and another on the commands.
- **Symptom.** With two lost members, two readers took 30 s, and some of 36 through a local node failed.
- **Cause.** A fetch that followed another's lookup was never reported as late or missing. In a local node, the fetch of a lost chunk also held its caller's share of the memory until the timeout, so the rest of its group was not fetched.
- **Fix.** A leader passes both events to its followers. While other calls wait, a local node takes back the buffer of a missing chunk, asks for one block of it, and resumes the fetch if that arrives. Admitting the first call of each stream (F66) was not enough, because the lost chunk is that call.
- **Cost.** Such a fetch repeats its lookup, and its timeout can take half as long again.
- **Tests.** `TestFollowerOfALookupLearnsThatTheChunkIsMissing`, `TestMissingChunksDoNotBlockTheirStream`.
