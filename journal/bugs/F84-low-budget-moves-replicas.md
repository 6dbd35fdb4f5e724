# F84: A node with a low traffic budget sent its replicas away

- **Found by:** an independent tester (a model), on review.
- **Cause:** A paused store counted as full.
- **Fix:** A paused node does not rebalance.
- **Cost:** A full node that is paused stays full meanwhile.
- **Test:** TestNodeWithALowTrafficBudgetKeepsItsReplicas.
