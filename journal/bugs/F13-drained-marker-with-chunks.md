# F13: status called a node with replicas drained

- **Found by:** an independent tester (a model), on operator.
- **Cause:** The marker outlasted a rollback or restore.
- **Fix:** A node that starts with replicas deletes the marker, and logs that.
- **Cost:** Such a node has to be drained again.
- **Test:** TestNodeWithReplicasIsNotDrainedDespiteItsMarker.
