# F117

- **Found by** an independent tester (a model), on the operator's tools, in the programs of f5e6ecf.
- **Symptom.** The packaged gateway remembers no peers, and fails without bootstrap peers.
- **Cause,** from reading the code. Its unit has no writable peer directory.
- **State.** Open, with no attempt and no test.
