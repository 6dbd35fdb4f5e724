# F104

- **Found by** an independent tester (a model), on the clients, in the programs of f5e6ecf.
- **Symptom.** A 12 s outage of the reader disables parity for that read.
- **Cause,** from reading the code. A failed parity search is cached as empty (internal/files/parity_search.go).
- **State.** Open, with no attempt and no test.
