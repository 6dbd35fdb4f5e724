# F327: `check --repair` made no served replica of a concentrated, denylisted pack

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** Its holders shared a subnet, and the other subnets were full. It was never released.
- **Cause.** The fix of F316 seeks serving nodes only once the stored replicas meet the goal, which included their spread.
- **Fix.** Only their number counts there.
- **Cost.** None.
- **Tests.** `TestConcentratedReplicasCountAsStored`.
