# F402: after growth, an emptied holder keeps receipts beyond its 160 closest nodes

- **Found by** an independent tester (a model), on the fix of F398.
- **Symptom.** After growth from 9 to 360 nodes, 3 of 24 and 9 of 26 chunks of an emptied early holder stayed at 4 replicas for the 6 and 8 minutes observed.
- **Cause**, by the code. The wide audit covers the present 160 closest nodes, but replicas stay where the ranks at their upload put them.
- **Fix.** Not attempted. The audit could widen while it finds stale receipts near its edge.
- **Tests.** None yet.
- **Closed.** Co-holders now compare the chunks that they should share, and the wide audit is deleted: see [co-holder-watch](../co-holder-watch.md). Test: `TestLostReplicasOfDistantKeysAreReplacedAndWithdrawn`.
