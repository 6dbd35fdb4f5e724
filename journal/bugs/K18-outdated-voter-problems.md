# K18: `status` advised a repair after a partition had ended

- **Found by:** An independent check (a model).
- **Showed:** Up to 33 of 45 nodes did so 30 s after the heal.
- **Cause:** The end of a problem spread only by gossip.
- **Fix:** A node that reports a problem asks a voter every 32 s. The report can still outlast its cause by two such intervals. A repair then changes nothing.
- **Cost:** One call for each node every 32 s, while a shard has a problem.
- **Test:** TestProblemEndsOnEveryNodeSoonAfterItsCause.
