# F52: the `revoke` command that `announce` prints failed

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** With cutoffs in the list, it exited 2.
- **Cause.** `revoke` accepted only curve points, and half of all cutoffs are none.
- **Fix.** It accepts a cutoff as `announce` and `network show` print it.
- **Cost.** None.
- **Tests.** `TestRevokeAcceptsAPrintedCutoff`.
