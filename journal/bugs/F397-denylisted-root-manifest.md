# F397: a small tree that its second-release holders denied could not be repaired or taken down

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** `takedown` and `check --repair` exited 4, and `catalog check --repair` copied nothing.
- **Cause.** That release also withholds the root manifest, a tree of up to 4 MiB has no parity list with a copy, and the repair of a denied root excluded manifests.
- **Fix.** It covers them. The preview of a takedown repairs only that manifest, and then lists the files. Blocking just the root, as for a file of one chunk, would leave the files readable.
- **Cost.** That preview adds replicas of one manifest before its confirmation.
- **Tests.** `TestTreeWhoseHoldersDenyItsRootCanBeRepairedAndTakenDown`.
