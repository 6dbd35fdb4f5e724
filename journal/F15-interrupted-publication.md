# F15: an interrupted publication replaced a later one

- **Found by:** two independent testers (models), on names and on request histories.
- **How it showed:** `put --name` was interrupted once a node had its entry. The next `put --name` was acknowledged, and within 90 s the name gave the abandoned content.
- **Cause:** Readers counted an edition from its first stored copy, and writers from its marks or records. The next writer took the same number, or added none.
- **Fix:** A writer reserves the number at the voters before the first copy, and passes over reserved numbers. Edition marks follow the saved entry, in ascending order. Within one edition, an entry with acceptance marks wins, which covers an abandoned entry of the second release at the same number. Requiring acceptance marks of every entry was rejected: a partial write of them can surface later, and lost marks would roll names back.
- **Cost and limits:** About 6 more round trips for a publication and 1 for a resolution, and 4 more marks. Edition numbers can have gaps.
- **Open:** An entry that the second release abandons has no reservation, so it still replaces a later publication of the unchanged CID whose tables did not list it. That writer gets the same answers as in a history without the entry, in which it must add no edition. Readers cannot ignore an entry without marks, for the reason above. `TestAbandonedEntryWithoutAReservationDoesNotReplaceARepublishedCID` is expected to fail.
- **Test:** `TestCrashedPublicationNeverReplacesALaterOne`, `TestAbandonedEntryWithoutAReservationLosesItsEdition` (internal/catalog).
