# F263: A partition erased the gaps of tables

- **Found by** an independent tester (a model), on provider tables.
- **Symptom.** After 22 nodes with full disks were cut off for 170 s, the first `catalog` exited 0 without a spilled entry.
- **Cause.** A copy counted as successful although it reached no spill target. It refused nothing, so the gap ended.
- **Fix.** Without a complete source, a copy must merge from a majority of the 20 closest known nodes that report no gap. Unresponsive nodes count. The table's own gaps now widen a copy too.
- **Cost.** While half of those nodes are offline and no table is complete, the gap stays, and searches in it ask up to 160 tables.
- **Open.** The majority is checked at both ends of each range, among the nodes of the routing table. A record that only the unreachable minority has can be missed.
- **Why.** A table knows that it refused a key, but not who accepted it. In one history, 5 nodes accept the spill and go offline. In another, they go offline first, and the upload fails. The running tables are the same in both, and the voters' mark does not tell an entry from another chunk (K15). Keeping the gap would not suffice, since a listing that asks all 160 tables gets no record either. It would have to fail whenever 5 possible spill targets are offline, which is always so under churn. That was not implemented.
- **Tests.** `TestGapOutlivesAnOutageOfTheSpillTargets`. `TestListingReportsAnOutageOfAMinorityOfSpillTargets` is expected to fail.
