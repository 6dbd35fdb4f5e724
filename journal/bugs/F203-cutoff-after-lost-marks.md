# F203: After a repair of lost marks, a cutoff does not end a name's timeout

- **Found by:** An independent tester (a model), on marks.
- **Showed:** A revoked key had signed edition 2. All marks were lost and repaired. After a cutoff at edition 1, the name still timed out.
- **Cause:** The repair restores a revoked entry's edition marks without its acceptance marks, and a reader passes over a void entry only if it is accepted.
- **Fix:** **Open.** Passing over an unaccepted void entry is unsafe: the revoked key can sign the number of another key's acknowledged edition. If that one's holders and records are unreachable, the reader sees the same marks and entries, and would return the older edition. Publishing the name again ends the timeout.
- **Cost:** None: nothing changed.
- **Test:** Expected failure: TestCutoffAfterARepairOfLostMarksEndsTheTimeout.

**Closed** by [storing the entries on the voters](../catalog.md): `TestEntriesSurviveTheLossOfAllVoters`.
