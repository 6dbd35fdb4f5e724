# F77: A node of the first release could not drain among upgraded nodes

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** `drain` exited 5, and handed off no chunk.
- **Cause:** That release needs a quorum of owners for each handoff, and then waits for its neighbors. Current nodes counted as neither.
- **Fix:** A current node answers its `ADD_PROVIDER` as an owner if the chunk has a mark, so an upload without one is still refused. It gives its status a version, which makes it a neighbor, for a caller that is leaving; in a network of up to 21 nodes it does so for all legacy callers for 20 s, because they have to evict that node. Without either of these, the drain hung in its last step. Doing so always would keep legacy nodes from ever forming the quorums that their uploads need. Lookups still never answer as an owner, so old readers get no further denials.
- **Second fix:** Another tester showed that the drain still hung from 23 nodes on. With 20 neighbors it waits until 16 claim each of its keys, and its legacy neighbors claim none. Current nodes now claim all keys to a leaving caller. It ends with 14 of 21, 16 of 26 and 26 of 44 nodes upgraded.
- **Open with under 16 upgraded nodes.** It hangs with 14 of 22, 14 of 23 and 15 of 30. With 13 of 20 it exits 5, since a handoff needs 14 owners. Giving all legacy callers a version at any size also ended the hang at 16 of 26, but not that failure. It was rejected, because legacy nodes that catch up deny more (K8).
- **Cost:** A lookup of the mark for each `ADD_PROVIDER` of the first release. The drain needs the repair of the upgrade first. In a small network, uploads of the first release can be refused during it.
- **Test:** TestOnlyTheFirstReleaseGetsAnOwnersAnswerAndOnlyForAMarkedChunk, TestLegacyNodesCountACurrentNeighborOnlyWhileOneLeaves, TestOnlyALeavingLegacyNodeGetsAClaimOfAllKeys; expected failure: TestProcessesDrainALegacyNodeAmong13UpgradedNodes.
