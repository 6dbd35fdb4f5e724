# F129: drained nodes made `takedown` and `announce` fail

- **Found by** an independent tester (a model), on the operator's tools, and by another on the core.
- **Symptom.** After 8 of 15 nodes had drained and stopped, both commands failed with "6 of 14".
- **Cause.** The fix of F37 counted the routing table's unresponsive nodes, which stay there for 7 days, and the peers that a client remembers.
- **Fix.** With a list of voters, the known nodes are the voters, the bootstrap peers and those that answer. A drain closes a seat, and a partition does not.
- **Cost.** A node that has no seat yet, and is cut off, no longer counts against the majority.
- **Tests.** `TestDrainedNodesCountAgainstNoAnnouncement`.
