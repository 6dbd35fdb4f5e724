# F111

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** A range gets 504 if the file's first chunk is unavailable.
- **Cause,** from reading the code. The content type needs the first block (internal/gateway/file.go).
- **State.** Open, with no attempt and no test.
