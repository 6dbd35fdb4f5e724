# K9: Uploads and readers of the first release can get a false not-found (with K8)

- **Found by:** An independent check (a model) showed K8; K9 was a documented limit.
- **Showed:** In a partition, old readers got not-found from old nodes (K8). An upload that only old nodes acknowledged has no mark (K9).
- **Cause:** Those programs have quorums of their own.
- **Fix:** F114 fixes the case in which evidence survives, and F285 that of slow nodes. A reader also denies nothing while 5 of the closest nodes have failed that an answer lists as live. That covers a reader that alone is cut off from them, and an outage until it is detected. Failed nodes that no answer lists do not count, or departed bootstrap and remembered peers would stop not-found.
- **Open: no peer lists those nodes.** Take a network in which 5 old nodes leave after the upgrade's repair. In one history they are stopped. In the other they are cut off with an old writer, and acknowledge a chunk. Only released programs take part in that upload, so each upgraded node has the same files and messages in both, and must answer alike.
- **What a complete fix would cost.** The only safe answer in both is a timeout: for every absent key, without end, in any network that has lost 5 nodes of the first release. That is possible, but removes the not-found that the upgrade promises, so it was not implemented. K8 involves only released programs.
- **Cost:** After 5 or more of a key's closest nodes fail together, not-found waits until their neighbors notice. With 20 of 60 nodes cut off in virtual time, the slowest of 60 fetches took 21 s instead of 5 s, and 0.3 s from 40 s on. With this fix and that of F285, the `absent-key` scenario still denies all 1,095 keys, but 97.6% within 2 s instead of 100%, which misses its goal of 99%.
- **Test:** TestNotFoundPassesOverAtMostFourUnreachableNodesThatAreListed; expected failure: TestNoDenialOfAnUploadWithoutVoters. K8 has [its own file](K8-first-release-denials.md).
- **Closed** by [the gate](../outdated-peers.md): current nodes refuse such an upload, and not-found is promised only for uploads that left a mark.
