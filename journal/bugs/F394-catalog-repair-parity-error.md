# F394: `catalog check --repair` did not report parity that it could not save

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** With full nodes or a revoked key, it exited 0 without a word, and the margin stayed 0. After a success it printed only "repaired 0 chunks".
- **Cause.** The totals dropped the `ParityErr` and `AddedParitySize` of each entry.
- **Fix.** They have both, and the command prints the notes that `check` does. The exit code is unchanged, as in `check`.
- **Cost.** Three more JSON fields.
- **Tests.** `TestCatalogRepairReportsAddedAndRefusedParity`.
