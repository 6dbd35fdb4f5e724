# F332: one shared denylist line kept a pack in one subnet

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** `check --repair` made no copy in another subnet, so an outage of the first made the other files of the pack unreadable. It was never released.
- **Cause.** The fix of F327 treated the copies for the spread as surplus, which nodes with that line reject.
- **Fix.** If no node that serves more takes a copy, and the stored replicas are concentrated, any node may.
- **Cost.** Such a repair asks the candidates twice.
- **Tests.** `TestRepairSpreadsAChunkUnderASharedDenylist`.
