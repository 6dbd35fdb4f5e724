# F37: `announce` and `takedown` succeeded with one node

- **Found by** an independent tester (a model), on the operator's tools, and two others.
- **Symptom.** With 11 of 12 nodes cut off, both exited 0.
- **Cause.** The majority was taken of the nodes that answered the lookup.
- **Fix.** It is taken of all known nodes, up to 20. Counting only the silent nodes of the lookup would not do, because peers stop listing a node 30 s after it is cut off. The bootstrap peers and the voters of one shard therefore count too.
- **Cost.** With at most 10 reachable nodes, both commands fail while as many voters or bootstrap peers are gone.
- **Open.** A minority of 11 or more nodes still confirms, and the running nodes of the other side lack the statement. No message reaches them, so no fix can deliver it. In the test, all 24 nodes have both statements a minute after the partition ends.
- **No fix exists** that keeps the commands working after a mass failure. With 13 of 24 nodes cut off, or with the same 13 stopped, the other 11 send and receive the same packets. A command thus has the same result in both cases: a success is premature in the first, and a refusal is false in the second, where every running node has the statement.
- **Failed attempt.** A majority of all known nodes, without the limit of 20. The minority no longer confirmed. But an hour after 13 of 24 nodes had stopped, both commands still failed with "11 of 22". `takedown` needs that majority for its preview too, so a moderator could take nothing down. A majority would also still confirm without the other side. It was reverted.
- **Tests.** `TestAnnouncementsNeedMostOfTheKnownNodes`, and `TestAnnouncementsSucceedAfterMostNodesOfALargeNetworkStop`, which the attempt fails. `TestAnnouncementsNeedAMajorityOfALargeNetwork` is expected to fail.
- **Closed** by a majority of the voters of all shards, [with its cost](../takedown-capacity.md#confirmation-in-a-partition). `TestAnnouncementsNeedAMajorityOfALargeNetwork` now asserts the promise.
