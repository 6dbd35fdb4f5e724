# F324: repair adds surplus replicas of a chunk that all nodes deny

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** After the loss of one holder, `check --repair` left 8 replicas. Before F316 it left 11.
- **Cause.** While under 5 replicas are stored, a holder that rejects the proof counts as unreachable.
- **Fix.** **Open,** and not attempted. Counting a replica without a proof could leave a damaged one unreplaced.
- **Cost.** None: nothing changed.
- **Tests.** `TestRepairOfAWhollyDenylistedChunkMakesOnlyMissingReplicas` is expected to fail.
- **Fixed.** A repair first completes the stored replicas, withheld ones included, and then adds replicas only on nodes that serve more of the chunk. A holder that knows of damage is still not counted. The test now asserts 5 replicas.
