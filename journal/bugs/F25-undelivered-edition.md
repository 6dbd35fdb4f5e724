# F25: a name resolved to an earlier entry while the latest was unavailable

- **Found by:** an independent tester (a model), on other testers' leads.
- **How it showed:** At equal editions, the name gave the lesser CID once the holders of the greater had stopped. With old voter journals on all nodes, it gave the previous edition (the second half of K10).
- **Cause:** A resolution checked only the marks of the next edition, and ignored the provider records of chunks that nobody delivered.
- **Fix:** An undelivered chunk of the publisher with the name's prefix and size causes a timeout, unless it has supersession marks. A publication writes those for the entry before it and for all undelivered chunks, and skips one number for each of the latter. Two concurrent publishers can still share an edition (K14), as documented.
- **Cost and limits:** An unavailable older entry of the second release, or an unavailable entry of another name with the same publisher, prefix and size, also makes a name time out until it is published again. In an open network, so do made-up records.
- **Test:** `TestUndeliveredEntryMakesItsNameTimeOutUntilItIsReplaced` (internal/catalog).
