# F340: during a takedown, a drain counted denylisted replicas

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** The only holder without the denylist line drained and deleted its replica. After the undo, `get` exited 4.
- **Cause.** A handoff's condition left out the denylisted blocks that were also taken down.
- **Fix.** Both the leaving node and the signer use the denylist alone.
- **Cost.** Such a drain fails without 5 other nodes that lack the line, as it does without a takedown.
- **Tests.** `TestDrainDuringATakedownCountsNoDenylistedReplica`.
