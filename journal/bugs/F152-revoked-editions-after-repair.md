# F152: after a loss of marks, a revoked key's name was stale or stayed unavailable

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** With a repair or a reader of the second release, a valid edition gave way to an earlier one. A new publication was acknowledged as edition 1, and the name kept timing out.
- **Cause.** The fix of F39 made holders omit all marks of a revoked key's entries. That is safe only with the flag of lost marks, which that release neither writes nor reads, and writers no longer saw which numbers were used.
- **Fix.** Where the repair may lack marks, holders list the edition marks of such an entry, but not its acceptance. A publication also supersedes the revoked entries that it has read.
- **Cost.** Such a name times out until it is published again.
- **Tests.** `TestRevokedEntryRestoresOnlyEditionMarksThatMayBeLost`.
