# F200: After a repair that lost no marks, a name resolved to an older edition

- **Found by:** An independent tester (a model), on marks.
- **Showed:** Edition 2 was only reserved, and entry 3 abandoned. After `network repair --all` and an acknowledged edition 4, a reader with stale tables got edition 1.
- **Cause:** The fix of F194 marked the numbers below an entry only where marks may be lost. Elsewhere the repair marked 3 without 2, and the next writer's exponential search passed over 2.
- **Fix:** An inventory lists those numbers in every shard. An interrupted repair or a holder of f5e6ecf can still leave a gap, so a writer also writes the edition marks since the last accepted entry again. Both mark the first number of a gap of over 256, which is the one that a reader checks.
- **Cost:** After an abandoned entry, a writer sends one more request for every 2 numbers since the last accepted one. These numbers get no skip marks, so after a cutoff below them the name times out until it is published again. F271 is that timeout after a repair.
- **Test:** TestNetworkRepairLeavesNoGapInARecoveredShard, TestPublicationClosesAGapBelowAnAbandonedEdition, TestLongGapHidesNoEdition.
