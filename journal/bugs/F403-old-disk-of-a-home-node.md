# F403: a node that is not always on keeps the receipt of a distant chunk that its old disk lacks

- **Found by** an independent tester (a model), on the fix of F398.
- **Symptom.** With 73 of 80 nodes full, a chunk went to a holder of rank 48 or more. After that holder's restore from an earlier backup, it stayed at 4 replicas, in 2 of 2 runs.
- **Cause**, by the code. The first audit is wide only for an empty store or an always-on node.
- **Fix.** Not attempted. A wide audit after every restart would add a lookup of 160 nodes to all churn.
- **Tests.** None yet.
- **Closed.** Co-holders compare after any restart, whatever the kind of node: see [co-holder-watch](../co-holder-watch.md). Test: `TestLostReplicasOfDistantKeysAreReplacedAndWithdrawn`.
