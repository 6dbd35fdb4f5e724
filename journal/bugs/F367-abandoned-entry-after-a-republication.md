# F367: an entry that the second release abandons after a republication can stop its name

- **Found by** an independent tester (a model), on the fix of F15.
- **Symptom.** After a publication of the unchanged CID, the second release abandoned an entry. Another interrupted publication of that release, or `network repair --all`, then made the name time out until it was published again.
- **Cause.** Both write the edition marks of that entry. With republication marks for its number, a reader cannot tell whether it was abandoned before or after the republication.
- **Fix.** **Open,** and not attempted. It is the cost of the fix of F15: returning the entry is a wrong answer if it was abandoned first, and marks have no order.
- **Tests.** `TestEntryAbandonedAfterARepublicationDoesNotBlockItsName` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestInterruptedPublicationNeverReplacesALaterOne`. A name that already timed out does so until it is published again.
