# K7: A first-release holder with a hung disk was never replaced

- **Found by** an independent check (a model).
- **Symptom.** Its chunks stayed at 4 usable replicas until `check --repair`.
- **Cause.** That release accepts probes whatever its disk does, and its busy answers counted as a replica.
- **Fix.** Every 5 minutes a probe carries a query. A holder that ignores it is asked for a block, and is absent while it answers busy. Repair does not count a busy holder of that release that is absent.
- **Cost.** One block every 5 minutes from each such holder to each node that tracks it. One that is overloaded at every probe for the whole delay is replaced too.
- **Test.** `TestFirstReleaseHolderIsReplacedOnlyIfItsDiskHangs`.
