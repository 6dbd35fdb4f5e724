# F105

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** `curl ...?download` piped into `tar -x` exits 0 with files missing if the stream fails.
- **Cause,** from reading the code. The body can end between two entries (internal/gateway/response.go).
- **State.** Open, with no attempt and no test.
