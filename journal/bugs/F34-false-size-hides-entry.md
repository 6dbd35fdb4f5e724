# F34: one false receipt removed a catalog entry

- **Found by:** an independent tester (a model), on invalid and unauthorized input.
- **How it showed:** After a peer without a key pushed a receipt with another size, `catalog` omitted the entry and exited 0.
- **Cause:** A table took the size from a key's first record, and a wrong size as proof that the chunk is no entry.
- **Fix:** Each of the up to 8 entry sizes in a group is a candidate of its own. Not-found no longer rules out an entry that has records. Fetches for keys without an authorization have their own limit and start last.
- **Cost and limits:** Up to 8 fetches for a key with false receipts.
- **Test:** `TestFalseSizeDoesNotHideAnEntry` (internal/records).
