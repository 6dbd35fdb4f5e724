# K1: Few always-on nodes make losses correlated

- **Found by** an independent check (a model).
- **Symptom.** A loss of 40% of the nodes destroyed 12 of 112 small files. Seven always-on nodes had half of the replicas, and 4 of them were lost.
- **Cause.** Three replicas of each chunk go to always-on nodes.
- **Why no placement fixes it.** A random loss contains every set of 5 nodes with the same probability, so the mean is the same for any placement: 0.56% for 12 of 30 nodes. Placement only moves losses between events.
- **Attempt.** Ignoring the always-on flag for small chunks lowered the p99 of 4,000 such losses from 4.0% to 1.4%, but raised the median from 0.1% to 0.5%. It also moves replicas to the nodes that are most often absent, and away from where released readers look first. It was not kept.
- **Test.** `TestMassLossDestroysNoMoreThanWithIndependentReplicas` asserts the mean and the documented p99, with 5 and 7 replicas. Its comparison with the p99 of independent replicas holds with 7, and is expected to fail with 5.
- **Closed.** Small chunks now have 7 replicas, with which the p99 is 0.4%, below the 1.4% of 5 independent ones (`TestExtraReplicasOutweighTheCorrelationOfFewAlwaysOnNodes`). The correlation itself remains, and is a limit in docs/parity.md. See [repair-by-risk.md](../repair-by-risk.md).
