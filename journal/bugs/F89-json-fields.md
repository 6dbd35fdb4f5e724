# F89: JSON lacked documented fields

- **Found by** an independent tester (a model), on the commands, and another on review.
- **Symptom.** No `path_base64` in `check` and `get`, no `restored`, and no object from `receipts export`.
- **Cause.** Only `ls` had the first, and the others were never set.
- **Fix.** All are set. `catalog check` and `takedown` have base64 paths too.
- **Cost.** None.
- **Tests.** `TestJSONHasTheDocumentedFields`.
