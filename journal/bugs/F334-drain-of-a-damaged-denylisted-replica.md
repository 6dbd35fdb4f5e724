# F334: a damaged replica of a denylisted chunk stopped every drain

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** The drain reported 0 of 5 replicas beside 5 intact ones, although all nodes had the same line.
- **Cause.** A holder whose proof hit a denied block counted as unreachable, even if the leaving node withheld the chunk too.
- **Fix.** Such holders count in that case. The handoff still needs 5 new receipts, which a holder signs only after it has verified its replica.
- **Cost.** None.
- **Tests.** `TestDrainHandsOffADamagedReplicaOfADenylistedChunk`.
