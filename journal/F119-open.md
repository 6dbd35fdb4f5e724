# F119

- **Found by** an independent tester (a model), on the operator's tools, in the programs of f5e6ecf.
- **Symptom.** With the disk unmounted, `sudo lumen status` says "no running node".
- **Cause,** from reading the code. The check in internal/control/abstract_linux.go.
- **State.** Open, with no attempt and no test.
