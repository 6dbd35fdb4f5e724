# F256: the move to a new root key omitted uploads without a catalog entry

- **Found by** an independent tester (a model), on the fix of F250.
- **Symptom.** A file that the first release had uploaded was not found after the move.
- **Cause.** The fix of F250 took the CIDs from the catalog.
- **Fix.** The procedure first adds the missing entries, and requires a complete listing.
- **Cost.** None.
- **Tests.** None: only the manual changed.
