# F109

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** A large file of mostly repeated chunks gets no parity.
- **Cause,** from reading the code. Repeated chunks add no budget, but count for `hasOwnScope`.
- **State.** Open, with no attempt and no test.
