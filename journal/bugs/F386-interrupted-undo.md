# F386: an interrupted undo could not be completed

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** An undo got SIGHUP while it saved parity. Its repetition exited 3 and did nothing, and the restored file had a margin of 0.
- **Cause.** An undo publishes its statement first, and returned at once if no takedown was in force.
- **Fix.** It replaces the parity of the files at its path in that case too, and reports a `parity_error`. It still exits 3.
- **Cost.** While other takedowns remain, an undo that cancels nothing compares the catalog for up to 30 s before it fails.
- **Tests.** `TestRepeatedUndoReplacesTheParityThatAnInterruptedOneDidNot`.
