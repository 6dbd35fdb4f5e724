# F37: `announce` and `takedown` succeeded with one node

- **Found by** an independent tester (a model), on the operator's tools, and two others.
- **Symptom.** With 11 of 12 nodes cut off, both exited 0.
- **Cause.** The majority was taken of the nodes that answered the lookup.
- **Fix.** It is taken of all known nodes, up to 20. Counting only the silent nodes of the lookup would not do, because peers stop listing a node 30 s after it is cut off. The bootstrap peers and the voters of one shard therefore count too.
- **Cost.** With at most 10 reachable nodes, both commands fail while as many voters or bootstrap peers are gone. A minority of 11 or more nodes still confirms.
- **Tests.** `TestAnnouncementsNeedMostOfTheKnownNodes`.
