# F114

- **Found by** an independent tester (a model), on the operator's tools, in the programs of f5e6ecf.
- **Symptom.** After a rollback of all nodes, uploads and a second upgrade, a partition gives a false not-found.
- **Cause,** from reading the code. `planRepair` skips the old, complete voter lists.
- **State.** Open, with no attempt and no test.
