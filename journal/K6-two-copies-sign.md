# K6: Two running copies of a node sign receipts (open)

- **Found by** an independent check (a model).
- **Symptom.** Until they detect each other, both sign, and each new replica is in only one of the two directories.
- **Why no fix exists.** A copy whose original is cut off sees exactly what a node sees that has been moved to another machine, and that one has to sign. A wait before the first receipt only covers originals that are reachable, and would refuse uploads after every restart.
- **Mitigation.** A survivor with no chunk nearby kept the other's receipts until its next audit, up to 6 hours later. It now audits once the other has been gone for a minute, so the replicas are replaced within minutes.
- **Tests.** `TestReplicaOfAStoppedCopyIsReplaced`; `TestCopyOfAnUnreachableNodeSignsNothing` is expected to fail.
