# F276: after an incomplete preview, other editions lost parity without a `parity_error`

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** The entry of an edition was offline during a takedown. One lost chunk then destroyed another file of that edition.
- **Cause.** Only the entries that the preview compared get new parity, and its errors did not reach the plan.
- **Fix.** An incomplete comparison sets `parity_error`, which names `catalog check --repair`. Waiting for every entry was rejected: it would delay a takedown without a bound.
- **Cost.** In a catalog that takes over `--preview-timeout` to compare, each takedown asks for that repair.
- **Tests.** `TestTakedownReportsThatAnIncompletePreviewLeavesOldParity`.
