# F398: a holder with an emptied disk kept its receipts of distant chunks

- **Found by** an independent tester (a model), on the core.
- **Symptom.** Among 80 nodes, a chunk stayed at 4 replicas for 25 minutes after an always-on holder had returned without its chunks, and still counted as having 5.
- **Cause.** An audit looked for lost chunks only near the node's ID, and went wider only after it had found one there. Writers place large chunks on always-on nodes up to rank 160.
- **Fix.** The first audit after a restart is wide if the store is new or empty, or the node is always on.
- **Cost.** One lookup of 160 nodes and a comparison with their tables for each such restart. A node that is not always on, and whose old disk lacks only distant chunks, still relies on `check` or a peer's report; it gets those only when closer nodes refuse them.
- **Tests.** `TestRestartedHolderWithdrawsALostChunkThatIsFarFromItsID`.
