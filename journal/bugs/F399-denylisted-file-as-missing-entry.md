# F399: a denylisted file with the size of an entry counts as a missing entry

- **Found by** an independent tester (a model), on the fix of F393.
- **Symptom.** Listings take 7 s more and name it under `unavailable`, and `catalog check` exits 1.
- **Cause.** Only the content tells an entry from a file of its size, and every holder refuses the content.
- **Why it stays.** A reader sees the same records and refusals if the holders deny a real entry. To drop the report would omit that entry silently, on the holders' word alone. A takedown is signed by a moderator, so F393 differs.
- **Tests.** `TestDenylistedFileWithTheSizeOfAnEntryIsNoMissingEntry` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestDenylistedFileWithTheSizeOfAnEntryIsNoMissingEntry`.
