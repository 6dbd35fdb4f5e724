# F11: a lost parity list was neither restored nor reported

- **Found by** an independent tester (a model), on users' reports.
- **Symptom.** With one of two lists lost, `check --repair` exited 0 with no short parity chunk.
- **Cause.** Only lists that could be fetched were checked.
- **Fix.** The other copy is computed from the one that remains, and is checked, reported and restored as any parity chunk. Restoring it needs a publisher key in a closed network: each copy would have to contain the authorization of the other, whose key depends on it.
- **Cost.** A scope with an unprotected chunk takes one more search.
- **Tests.** `TestAuditRestoresALostListWithoutTheContent`.
