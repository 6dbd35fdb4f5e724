# F153: A node without peers used a whole core

- **Found by** an independent tester (a model), on storage.
- **Symptom.** With 15,000 replicas and no peer, a node used 27 to 32 CPU seconds in each 30 s.
- **Cause.** The fix of F68 ended a spot check by its traffic. Without peers there is none, and each step covered one chunk and walked all the others.
- **Fix.** A check covers at most 16 regions, and then starts an audit if it has corrected any.
- **Cost.** None.
- **Tests.** `TestSpotChecksOfANodeWithoutPeersAreBounded`.
