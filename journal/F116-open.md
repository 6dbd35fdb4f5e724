# F116

- **Found by** an independent tester (a model), on the operator's tools, in the programs of f5e6ecf.
- **Symptom.** The packaged node does not recover after its disk is mounted again.
- **Cause,** from reading the code. `ReadWritePaths` apparently keeps the old mount.
- **State.** Open, with no attempt and no test.
