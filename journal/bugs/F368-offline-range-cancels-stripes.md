# F368: an offline key range ends a listing without the reachable entries

- **Found by** an independent tester (a model).
- **Symptom.** With the 36 nodes of one range of IDs killed, of 82, `catalog` exited 4 with 0 of 48 entries for about 5 minutes.
- **Cause.** By reading: until the tables report the outage, `limitToAnsweredKeys` and `confirmPage` fail the page, and its timeout cancels the other stripes.
- **Fix.** **Open,** and not attempted. After its retries, the page could set `OfflineTableCount` instead.
- **Tests.** None.

**Closed** by [storing the entries on the voters](../catalog.md): `TestCursorResumesAListingThatLacksOneShard`.
