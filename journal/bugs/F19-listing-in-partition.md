# F19: a listing in or after a partition omitted entries and exited 0

- **Found by:** two independent testers (models), on request histories and on names.
- **How it showed:** With 3 of 60 nodes reachable, `catalog` omitted 31 of 40 uploads. With entries saved on 5 cut-off nodes of 16, it listed none, and lagged 30 s after the partition (K15).
- **Cause:** A table calls itself complete relative to the nodes that it reaches, and a listing trusted three such tables.
- **Fix:** An acknowledged entry has reached 5 voters and 5 tables. Each page now needs answers from all but 4 voters of its shards, or the listing ends with an error and `catalog check` fails. The reader then asks the other closest tables for the entries that it lacks.
- **Cost and limits:** Two more round trips and about 40 more requests for each page. All 20 tables fetch the entries for a search, and tables of the second release answer in full. `catalog` exits 4 while 5 voters of a shard are down, unless it names unavailable chunks, for which exit code 0 is promised. In a large network, records that a partition has left on distant nodes still appear only after their handover.
- **A failed first version** waited for all but 4 of the known tables, and missed an entry in 2 of 13 runs of its test. Unknown tables among the closest 20 now count as unanswered, so in a network of under 20 nodes a page can wait 8 s for a dead one.
- **Test:** `TestListingDuringAndAfterAPartition` (internal/catalog), `TestOnlyUnavailableEntriesLeaveAListingSuccessful` (cmd/lumen).
