# F35: false receipts disabled a file's parity

- **Found by:** an independent tester (a model), on invalid and unauthorized input.
- **How it showed:** After 16 receipts with false sizes for the two parity lists, `cat` could not reconstruct a lost chunk.
- **Cause:** Each key and size in any record was a candidate, and a reader tries 16.
- **Fix:** A key is one candidate; if its receipts disagree, the fetched chunk gives the size. Keys with an authentic authorization are searched first, with a new field of `LIST_RECORDS` that leaves out the others. Among many, those of the key that authorized the manifest go first, so another publisher's lists do not hide them (K40).
- **Cost and limits:** A search that finds no authorized list runs twice. Lists that a different key added later can still be hidden by 16 false ones of a publisher.
- **Test:** `TestFalseRecordsDoNotHideAParityList` (internal/records).
