# F404: with full tables near a key, the repair of withdrawn replicas waits

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 29 of 36 tables full and 3 of 5 replicas deleted, some chunks stayed at 2 replicas for over 22 minutes.
- **Cause**, by the code. `computeKeeperDelay` ranks a keeper among all nodes, also those without the record. None is then eager, and the first waits up to 57 minutes.
- **Fix.** Not attempted. A holder that withdraws could tell its co-holders.
- **Tests.** None yet.
- **Closed.** A holder that loses a file alerts its co-holders, which need no table: see [co-holder-watch](../co-holder-watch.md). Test: `TestDeletedReplicasAreReplacedIfTheClosestTablesAreFull`.
