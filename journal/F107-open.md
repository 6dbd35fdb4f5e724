# F107

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** A full chunk as the 60th member of a group leaves the other 59 without parity.
- **Cause,** from reading the code. That path skips `encodeAffordable` (internal/parity/builder.go).
- **State.** Open, with no attempt and no test.
