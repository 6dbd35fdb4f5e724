# F118

- **Found by** an independent tester (a model), on the operator's tools, in the programs of f5e6ecf.
- **Symptom.** Restarts keep a lost voter from being removed after 24 hours.
- **Cause,** from reading the code. The timer restarts with the process (internal/voter/maintenance.go).
- **State.** Open, with no attempt and no test.
