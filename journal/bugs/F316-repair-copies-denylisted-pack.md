# F316: each `check --repair` added 15 replicas of a denylisted pack

- **Found by** an independent tester (a model), on mixed releases and denylists.
- **Symptom.** 24 nodes denied one file of a pack. Two repairs left a replica on each of them.
- **Cause.** The fix of F300 discounted denylisted replicas, but nodes with the same denylist accepted the copies.
- **Fix.** While stored replicas are missing, repair copies to any node. Beyond that, its `STORE` requires the target to serve a block that fewer than 5 holders serve, or the whole chunk.
- **Cost.** Such a repair sends a rejected `STORE` to each candidate. A chunk that lacks both stored and served replicas takes two attempts. Earlier releases still accept the copies.
- **Tests.** `TestRepairUnderASharedDenylistMakesOnlyMissingReplicas`.
