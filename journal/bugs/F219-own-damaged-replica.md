# F219: a reader lost the intact blocks of its local node's damaged replica

- **Found by** an independent tester (a model), on readers.
- **Symptom.** With that as the last replica of a pack, `get --keep-going` and `check` gave up on 32 of 60 files instead of 1.
- **Cause.** A local read discarded its range at the first damaged block, and the fetch that followed had only other nodes as sources.
- **Fix.** The node salvages the replica and adds its blocks to that fetch, which verifies them and requests only the others.
- **Cost.** Each fetch that meets a damaged local block reads that whole replica.
- **Tests.** `TestFetchUsesTheIntactBlocksOfTheOwnDamagedReplica`.
