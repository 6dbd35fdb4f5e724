# F179: wget joined two editions in one archive

- **Found by** an independent tester (a model), on the fix of F139.
- **Symptom.** After a connection reset and a new edition, `wget NAME/?download` and `tar` exited 0 with a file whose halves were of two editions.
- **Cause.** Archives and listings ignore `Range`. wget then skips its offset in the new body, and appends the rest. Only files had the check of F139.
- **Fix.** Such a request gets 428 if the name has, or may have, another edition.
- **Cost.** The download has to start again, even if that directory is the same in every edition.
- **Tests.** `TestWgetCannotResumeAListingOfAChangedName`, and since F193 `TestWgetCannotResumeAnArchive`.
