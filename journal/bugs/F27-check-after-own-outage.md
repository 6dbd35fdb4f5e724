# F27: an outage of the checker's link made healthy chunks lost

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** A 7 s outage gave `under_replicated`, and holders listed as unreachable.
- **Cause.** Failures were attributed to holders and reused for a minute. The guard ran only if all had failed, and after the link was back.
- **Fix.** A failure counts only if it repeats between two lookups that succeed, and only such a failure is reused. A chunk without any record is looked up twice.
- **Cost.** A dead holder takes twice as long to report, once a minute.
- **Tests.** `TestOwnOutageMakesNoChunkShort`.
