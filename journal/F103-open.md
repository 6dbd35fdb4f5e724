# F103

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** Through a local node that has cached a lost root, `check` calls the tree readable.
- **Cause,** from reading the code. A margin ignores the manifests above a file (internal/files/audit.go).
- **State.** Open, with no attempt and no test.
