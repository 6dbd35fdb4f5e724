# F37: `announce` and `takedown` succeeded with one node

- **Found by** an independent tester (a model), on the operator's tools, and two others.
- **Symptom.** With 11 of 12 nodes cut off, both exited 0.
- **Cause.** The majority was taken of the nodes that answered the lookup.
- **Fix.** It is taken of all known nodes, up to 20. Counting only the silent nodes of the lookup would not do, because peers stop listing a node 30 s after it is cut off. The bootstrap peers and the voters of one shard therefore count too.
- **Cost.** With at most 10 reachable nodes, both commands fail while as many voters or bootstrap peers are gone.
- **Open.** A minority of 11 or more nodes still confirms, and the running nodes of the other side lack the statement. No message reaches them, so no fix can deliver it. The commands could only refuse. But they get the same answers if the other nodes have stopped, and then every running node has the statement. A refusal would report failure for every takedown and revocation after a mass failure, and a majority would still confirm without the other side. It was not implemented. In the test, all 24 nodes have both statements a minute after the partition ends.
- **Tests.** `TestAnnouncementsNeedMostOfTheKnownNodes`. `TestAnnouncementsNeedAMajorityOfALargeNetwork` is expected to fail.
