# F209: A missed drain counts as an outage once its observers are gone

- **Found by:** A developer (a model), as a limit of the fix of F208.
- **Showed:** In a unit test, a new node counts 20 drained tables as offline once only the 2 neighbors that missed the drain report them. Listings then exit 4; none omits an entry.
- **Cause:** Only the observers of a handover save it, after they have detected the stop.
- **Why it is open:** The 2 reports equal those of a real outage, which a new node has to accept (K15). Copying handovers would tell them apart, but lets stale or false ones spread and hide an outage. It was not attempted.
- **Cost:** None: nothing changed.
- **Test:** `TestMissedDrainsAreNotOfflineTablesWithoutObservers` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestListingIsCompleteOrFails`.
