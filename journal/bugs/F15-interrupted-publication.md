# F15: an interrupted publication replaced a later one

- **Found by:** two independent testers (models), on names and on request histories.
- **How it showed:** `put --name` was interrupted once a node had its entry. The next `put --name` was acknowledged, and within 90 s the name gave the abandoned content.
- **Cause:** Readers counted an edition from its first stored copy, and writers from its marks or records. The next writer took the same number, or added none.
- **Fix:** A writer reserves the number at the voters before the first copy, and passes over reserved numbers. Edition marks follow the saved entry, in ascending order. Within one edition, an entry with acceptance marks wins, which covers an abandoned entry of the second release at the same number. Requiring acceptance marks of every entry was rejected: a partial write of them can surface later, and lost marks would roll names back.
- **Cost and limits:** About 6 more round trips for a publication and 1 for a resolution, and 4 more marks. Edition numbers can have gaps.
- **Test:** `TestCrashedPublicationNeverReplacesALaterOne`, `TestAbandonedEntryWithoutAReservationLosesItsEdition` (internal/catalog).

## An unchanged CID after an entry of the second release

- **Found by:** a developer (a model), as a limit of that fix.
- **How it showed:** The second release abandoned an entry before any table listed it. A publication of the unchanged CID added no edition, so the abandoned entry replaced it once its records appeared.
- **Fix:** That publication writes republication marks for the next number. A reader ignores an entry with that number unless it has acceptance or attempt marks. It returns the edition before only if the number has no edition marks and no marks are lost, so no acknowledged edition is ignored. Otherwise it times out.
- **Cost:** 2 more marks for an unchanged CID, and 1 more round trip for a reader of such an entry. After `network repair --all`, a name with an ignored entry times out until it is published again.
- **Test:** `TestAbandonedEntryWithoutAReservationDoesNotReplaceARepublishedCID`.

## Open: the second release republishes, or reads

- **Readers** of that release take the highest entry and read no new marks. Only a further edition would help them, and an unchanged CID must add none.
- **Failed attempt:** Treating every entry without acceptance and attempt marks as if it had republication marks. The open test passed, but `TestNetworkRepairRestoresTheMarksOfEditions` and `TestAbandonedEditionsDoNotOverrideALaterPublication` failed: in the first, a repaired name timed out.
- **Why no reader can decide:** That release's republication writes only marks that already exist. In one history, edition 2 is abandoned and edition 1 is republished. In another, edition 2 is acknowledged, the marks are lost, and that release's `network repair` misses its holders behind NAT and sets no flag of lost marks. The name has the same entries and marks in both, and the correct answers differ. A timeout in both would stop the name after every interrupted publication of that release.
- **Test:** `TestAbandonedEntryDoesNotReplaceACIDThatTheSecondReleaseRepublished` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestInterruptedPublicationNeverReplacesALaterOne`.
