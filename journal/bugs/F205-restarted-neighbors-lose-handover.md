# F205: restarted neighbors counted drained nodes as offline tables

- **Found by** an independent tester (a model), on storage. A remaining case of F184.
- **Symptom.** 30 of 36 nodes drained, the others restarted, and the drained ones stopped. Every listing then exited 4.
- **Cause.** A neighbor keeps the handover announcement only in memory, and the drained node repeated it only for a new record of its own.
- **Fix.** It also repeats it to each neighbor that is new or has a new record: at once, and then at intervals that double from 5 s.
- **Cost.** A drained node makes about 16 calls to each of up to 100 neighbors in its first day.
- **Test.** `TestListingIsCompleteAfterNeighborsOfDrainedTablesHaveRestarted`.
