# F110

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** A denylist line with a lost manifest denies nothing.
- **Cause,** from reading the code. Its resolver lacks `FindParityLists`, and an error discards all ranges (denylist.go).
- **State.** Open, with no attempt and no test.
