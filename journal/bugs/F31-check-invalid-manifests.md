# F31: `check` passed manifests that `get` rejects

- **Found by** an independent tester (a model), on input validation.
- **Symptom.** False sizes, a directory as a part and depth 19 had margin 0.
- **Cause.** The audit did not compare a child with its link.
- **Fix.** It loads file manifests with the reader's checks. If a holder claims another size than the manifest, a fetch decides.
- **Cost.** One fetch for each disputed size.
- **Tests.** `TestAuditRejectsTheManifestsThatGetRejects`.
