# F120

- **Found by** an independent tester (a model), on the operator's tools, in the programs of f5e6ecf.
- **Symptom.** `keep` in the configuration file makes `drain --cancel` exit 2.
- **Cause,** from reading the code. The two flags exclude each other (cmd/lumen/drain.go).
- **State.** Open, with no attempt and no test.
