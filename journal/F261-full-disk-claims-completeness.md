# F261: Tables on full disks claimed to be complete

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With full disks on the 22 nodes closest to a name, `catalog` exited 0 without its entry from about 85 s after the upload.
- **Cause.** A table forgot a failed write after a minute, although it still lacked the record.
- **Fix.** The refusal leaves a gap, as in F260, which only a successful copy removes. A table that opens on an unwritable disk assumes gaps, because it could not have saved the marker.
- **Cost.** After its disk has space again, a table stays incomplete until its next copy: a minute or more.
- **Not covered.** If the disk refused even the empty marker, and is repaired while the node is stopped, the table counts as complete until its copy 20 s after the start, or until a holder or a farther table offers the record again.
- **Tests.** `TestTableOfAFullDiskIsIncompleteUntilItHasCopiedTheRecord`, `TestUnwritableTableOpensWithGaps`. `TestGapOutlivesADiskThatRefusedItsMarker` is expected to fail.
