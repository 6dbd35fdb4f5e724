# F18: entries were missing from the catalog during an upgrade

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** With 5 of 100 nodes upgraded, a third of 60 acknowledged uploads were not listed, with exit code 0, and their names timed out.
- **Cause:** Only upgraded tables index entries, and the 20 closest to an entry could include none.
- **Fix:** With fewer than three complete upgraded tables, the reader lists the records of the closest first-release tables and fetches the entries itself. Writing the records to distant upgraded tables was rejected: a handover deletes them there, and existing entries would stay hidden.
- **Cost and limits:** In such ranges a listing receives the records of all chunks, from up to three tables. Readers of the second release still miss these entries.
- **Test:** `TestListingReadsTheTablesOfTheFirstRelease` (internal/records).
