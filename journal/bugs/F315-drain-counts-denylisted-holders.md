# F315: drains deleted every served replica

- **Found by** an independent tester (a model), on mixed releases and denylists.
- **Symptom.** 5 holders denied a chunk. The 5 nodes that served it drained without making a copy, and `cat` exited 4.
- **Cause.** A handoff counted any fresh receipt, and a node signs for a chunk that its denylist withholds.
- **Fix.** A handoff's `STORE` lists the blocks that the leaving node serves, and a node that withholds any of them rejects it. Rejecting every denylisted chunk would have stopped all repairs and drains of such a pack under a shared denylist.
- **Cost.** An optional field of about 40 bytes. A drain fails if fewer than 5 other nodes serve what it serves.
- **Still open.** Earlier releases neither send nor evaluate the field. Only a transfer of every block shows their denylists, which was not attempted for handoffs. `TestDrainCountsNoDenylistedReplicaOfTheSecondRelease` is expected to fail.
- **Tests.** `TestDrainCountsNoHolderThatWithholdsAServedBlock`, `TestDrainKeepsTheLastServedReplicaUntilItIsDenylisted`.
- **Closed.** An outdated holder counts in no handoff, and its own handoffs are refused. Test: `TestOutdatedHolderCountsInNoHandoff`.
