# F314: `catalog add` refused saved content with unverified holders

- **Found by** an independent tester (a model), on mixed releases and denylists.
- **Symptom.** With one of 5 first-release holders down, `catalog add` exited 5 for a readable file.
- **Cause.** Fewer than 5 first-release holders are `unverified`, and `confirmSaved` took 0 live replicas for no replica. Holders with a denylist had the same effect.
- **Fix.** An unverified or denylisted replica suffices for the mark. The 5 recorded holders are still required.
- **Cost.** The mark can be written without a complete read of a replica.
- **Tests.** `TestChunkWithUnverifiedHoldersIsSaved`.
