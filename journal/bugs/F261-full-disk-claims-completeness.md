# F261: Tables on full disks claimed to be complete

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With full disks on the 22 nodes closest to a name, `catalog` exited 0 without its entry from about 85 s after the upload.
- **Cause.** A table forgot a failed write after a minute, although it still lacked the record.
- **Fix.** The refusal leaves a gap, as in F260, which only a successful copy removes. A table that opens on an unwritable disk assumes gaps, because it could not have saved the marker.
- **Cost.** After its disk has space again, a table stays incomplete until its next copy: a minute or more.
- **Not covered.** If the disk refused even the empty marker, and is repaired while the node is stopped, the table counts as complete until its copy 20 s after the start, or until a holder or a farther table offers the record again.
- **Tests.** `TestTableOfAFullDiskIsIncompleteUntilItHasCopiedTheRecord`, `TestUnwritableTableOpensWithGaps`. `TestGapOutlivesADiskThatRefusedItsMarker` is expected to fail.

## Tables of earlier releases

- **Found by** a developer (a model), as a limit of the fix.
- **Symptom.** On 44 second-release processes with the same full disks, 3 of 10 listings exited 0 without the entry. With 39 first-release processes, every listing lacked 24 of 25 entries.
- **Cause.** Those releases report no gaps, and readers and upgraded tables believed their claims of completeness.
- **Fix.** A listing counts no table of those releases as complete. After 3 first-release tables, it reads only the keys that the others do not claim. A first attempt relied on their spill flags, and still lacked the 24 entries. A table fills its own gaps as if those releases had them too.
- **Cost.** Without 3 complete upgraded tables, each page asks up to 160 and waits for the dead ones. On 44 second-release nodes, listings took 3 to 7 times as long, and 17 s instead of 10 s just after 8 were killed. One optional status field.
- **Still open.** A table that joins or is upgraded after the refusal copies from those tables, and is then complete. Its disk and every second-release status equal those of a history without the upload, so only a copy from all 160 after every start could tell them apart.
- **Tests.** `TestListingPassesTablesOfTheSecondRelease`, `TestListingPassesTablesOfTheFirstRelease`, `TestGapOutlivesACopyFromEarlierReleases`. `TestListingPassesTablesThatJoinedAfterAnEarlierReleaseRefused` is expected to fail.

## Read-only disks (given up)

- **Proof.** In one history, a disk becomes read-only, the table refuses a record, and the disk is repaired after the stop. In the other, the process is killed at the first of those moments. The disks are identical, so a fix has to assume gaps after every crash.
- **Failed attempt.** A table with records reopened with gaps. That passed the test, but after a restart of all 44 emulated nodes and the loss of 4, none of the 20 closest tables ended a lookup 10 minutes later; without it, all 20 did. No table was left without gaps to copy from, so a power failure would widen every lookup until the lost nodes are forgotten.

**Closed** by [storing the entries on the voters](../catalog.md): `TestListingSelectsEntries`.
