# F108

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** An all-zero chunk can be its own parity, while `check` reports margin 1.
- **Cause,** from reading the code. The parity of zeros has the key of its member.
- **State.** Open, with no attempt and no test.
