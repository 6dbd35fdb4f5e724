# F77: A node of the first release could not drain among upgraded nodes

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** `drain` exited 5, and handed off no chunk.
- **Cause:** That release needs a quorum of owners for each handoff, and then waits for its neighbors. Current nodes counted as neither.
- **Fix:** A current node answers its `ADD_PROVIDER` as an owner if the chunk has a mark, so an upload without one is still refused. It gives its status a version, which makes it a neighbor, for a caller that is leaving; in a network of up to 21 nodes it does so for all legacy callers for 20 s, because they have to evict that node. Without either of these, the drain hung in its last step. Doing so always would keep legacy nodes from ever forming the quorums that their uploads need. Lookups still never answer as an owner, so old readers get no further denials.
- **Failed attempt:** Another tester showed that the drain still hung from 23 nodes on. With 20 neighbors it waits until 16 claim each of its keys, and its legacy neighbors claim none. Claiming all keys to a leaving caller ended the hang with 26 of 44 nodes upgraded, but lost records (F262), and is undone.
- **Open from about 20 nodes.** It hangs with about 60% of 23 to 44 nodes upgraded. With 13 of 20 it exits 5, since a handoff needs 14 owners. Giving all legacy callers a version at any size also ended the hang at 16 of 26, but not that failure. It was rejected, because legacy nodes that catch up deny more (K8). Not attempted: copying the leaving node's records, and claiming only those keys.
- **Cost:** A lookup of the mark for each `ADD_PROVIDER` of the first release. The drain needs the repair of the upgrade first. In a small network, uploads of the first release can be refused during it.
- **Test:** TestOnlyTheFirstReleaseGetsAnOwnersAnswerAndOnlyForAMarkedChunk, TestLegacyNodesCountACurrentNeighborOnlyWhileOneLeaves; expected failure: TestProcessesDrainALegacyNodeAmong13UpgradedNodes.
- **Closed.** An outdated node can no longer drain among current ones, and the code for that is deleted. Upgrade it first.
- **Closed** as unsupported by [the gate](../outdated-peers.md): it needs a running program of an outdated release, which is now only read from.
