# F102

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** `check` calls intact files unreadable while their holders are busy.
- **Cause,** from reading the code. `busy` holders count as none after 3 s (check.go).
- **State.** Open, with no attempt and no test.
