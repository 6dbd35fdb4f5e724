# K9: Uploads and readers of the first release can get a false not-found (with K8)

- **Found by:** An independent check (a model) showed K8; K9 was a documented limit.
- **Showed:** In a partition, old readers got not-found from old nodes (K8). An upload that only old nodes acknowledged has no mark (K9).
- **Cause:** Those programs have quorums of their own.
- **Fix:** **Open.** K8 involves only released programs, in a partition that no current node reaches; current nodes never answer a lookup as an owner. For K9, take one history in which an old writer and old nodes, cut off, save a chunk, and one in which they are idle. Every upgraded node has the same state in both, and not-found is promised in the second while old nodes remain. F114 fixes the case in which evidence survives.
- **Cost:** None.
- **Test:** Expected failure: TestNoDenialOfAnUploadWithoutVoters. K8 has [its own file](K8-first-release-denials.md).
