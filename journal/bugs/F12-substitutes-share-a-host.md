# F12: Substitute targets shared a host

- **Found by** an independent tester (a model), on storage.
- **Symptom.** With 3 targets rejecting `STORE`, 13 of 80 chunks had two signers on one host, of 8 healthy hosts.
- **Cause.** Substitutes were sorted once, against the first 5 targets and not against each other. The promotion of a fast forwarder or a primary node ignored failure domains too.
- **Fix.** Before each copy, the next targets are reordered against the signers, the running copies and each other.
- **Cost.** A fast forwarder that shares a holder's subnet is passed over.
- **Tests.** `TestSubstituteTargetsAreInDistinctSubnets`.
