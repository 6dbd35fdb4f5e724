# K15: A listing accepted a page without 5 of its tables

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** The only tables with an entry did not answer, and `catalog` exited 0 without it.
- **Cause:** `askRemainingTables` ignored its own failure.
- **Fix:** If 5 tables do not answer, the voters are asked again, which detects a new partition. If 5 that were live do not, the page is repeated until its timeout. Tables that the reader already has as unresponsive do not fail a page: with a fifth of the nodes offline, 5 of 20 are for 37% of the pages (binomial), so no large listing would succeed.
- **Cost:** A listing times out while 5 of the closest tables stall.
- **Test:** TestListingFailsWhileFiveTablesDoNotAnswer.

## Offline tables

- **Showed:** With the 20 closest nodes of an entry offline and the voters online, a listing was empty and had no error, also 40 minutes later: the holders are among those nodes, so nobody republishes.
- **Cause:** The next tables call themselves complete once they have copied from the nodes that they reach.
- **Failed attempt:** Failing a page for any 5 unanswered tables. Lookups list no offline node, so a new reader still got the empty listing.
- **Fix:** Tables remember their offline neighbors, and say in each answer whether 18 of the 20 closest to some key of the page are offline. If most answers say so, the listing is incomplete. A limit of 5 would fail every large listing under ordinary churn.
- **Cost:** One optional field. After the permanent loss of nearly all nodes of a neighborhood, listings exit 4 for up to 7 days. Tables of earlier releases do not report it.
- **Still open:** An entry is written to substitutes while some of its closest nodes are offline, and those return after the substitutes have gone offline. Every live table then has the state that it would have without the upload. Only the voters' mark differs, and it does not tell an entry from any other chunk. Marks that can be enumerated would need a new write and read, would not cover existing entries, and would let one lost entry fail every listing permanently.
- **Tests:** `TestListingIsIncompleteWhileTheClosestTablesAreOffline`. `TestListingIsIncompleteWhileSubstituteTablesAreOffline` is expected to fail.

## Restarts and earlier releases

- **Found by:** An independent tester (a model), on storage.
- **Showed:** With the 22 closest nodes of an entry offline, `catalog` exited 0 without it after a rolling restart of the others, or if most of them ran the second release.
- **Cause:** Offline neighbors were only in memory, and an answer without the count was a vote for 0.
- **Fix:** A node saves a mass departure in `departures.bin`. It always sends the count, and answers without one do not vote.
- **Cost:** One small file, which earlier releases ignore. A restart no longer ends the exit code 4 after a permanent loss. Among second-release tables, one new table decides alone.
- **Tests:** `TestOfflineTablesAreReportedAfterARollingRestart`, `TestRestoredDeparturesExpire`, `TestSendersWithoutOfflineTableCountDoNotVote`.

## Tables that were down or joined later

- **Found by:** A developer (a model), as a limit of the previous fix.
- **Showed:** The 14 next nodes were down while an entry's closest nodes went offline. After they started, `catalog` exited 0 without the entry. 20 new nodes had the same effect.
- **Cause:** A starting node learns only of live nodes. It voted for 0 offline tables, and such nodes outvoted those that had observed the outage.
- **Fix:** A table asks up to 40 neighbors for their mass departures, and adds those that 2 report, unless more report a drain or its routing table has the node. It abstains until the first answer. Abstention alone is no fix: every node started at some time, and no table of a page need be older than the outage.
- **Cost:** One message type, and 40 usually empty calls per node and hour, more in its first hour. Two colluding neighbors, or two that missed 18 drains which the others have forgotten, can make listings exit 4. That took a majority before.
- **Still open:** Fewer than 2 online neighbors have the outage. One report cannot be told from a false one, and earlier releases neither save nor report departures. If the first round reaches fewer than 2 that have it, the table votes 0 until a later round does.
- **Tests:** `TestOfflineTablesAreReportedByTablesThatWereDown`, `TestOfflineTablesAreReportedByTablesThatJoinedLater`, `TestListingIsCompleteAfterTablesHaveJoinedBesideDrainedTables`, `TestReportedDeparturesNeedTwoNeighbors`, `TestReportedDeparturesAreBoundedAndKeepTheirTime`. `TestOfflineTablesAreReportedAfterAnUpgrade` is expected to fail.

## Undetected outages, and the first round of reports

- **Found by:** A developer (a model), in an emulated network.
- **Showed:** A page that began 0 or 5 s after the 20 closest nodes were cut off was empty and had no error.
- **Cause:** The reader's own lookup had marked those nodes unresponsive, so they passed for old churn. Separately, a starting table asked only 40 of 160 neighbors, and reports of different rounds do not add up.
- **Fix:** A page is repeated if 18 of its closest tables have stopped answering within 30 s. A table's first round asks up to 160 neighbors.
- **Cost:** A client does not know of drains, so its listing can time out if it starts within 30 s after 18 drained neighbors have stopped. Up to 120 more calls for each start.
- **Tests:** `TestPageIsIncompleteBeforeNeighborsDetectOfflineTables`, `TestFirstRoundAsksEveryNeighborForDepartures`.

## Partly detected outages

- **Found by:** A developer (a model), in an emulated network.
- **Showed:** If the 20 closest nodes were cut off in two groups 12 to 25 s apart, a page was empty and had no error.
- **Cause:** Lookups omit the departures that tables have detected, so neither the reader nor the tables counted 18.
- **Fix:** Each answer lists the closest nodes of its page, live or offline for up to 10 minutes, which does not depend on detection. A page covers only keys for which 3 of the 20 closest of those have answered, sampled as for the offline count.
- **Measured:** In 21 emulated runs with two such outages, on 40 or 120 nodes, 20 pages and 6 listings were wrong before, and none after. With a fifth of 120 nodes cut off, 20 of 20 listings were complete, before and after. On 40 real processes, with 8 paused 18 s before 12 more, 4 of 4 listings exited 0 without 6 of 12 entries before, and all 4 exited 4 after.
- **Cost:** One optional field with 5 bytes for each listed node: at least 20 in a large network, and at most 160. If 14 to 17 of a key's closest nodes have gone offline within 10 minutes, slow ones among the rest can make a page time out. Tables of earlier releases send no list.
- **Tests:** `TestPageIsIncompleteWhileAnOutageIsPartlyDetected`, `TestPageEndsBeforeKeysWithoutAnsweredTables`, `TestTablePrefixesIncludeOnlyRecentDepartures`.

## Given up

- **Substitute tables.** Take the same outages with the upload of an entry, and with that of any other chunk. Only the value of one mark differs on the online nodes, and a mark does not show that its chunk is an entry.
- **Fewer than 2 reports.** With none, every online node has the state of a network that never had the offline nodes. With one, a table receives the same messages as from one neighbor that makes an outage up.

**Closed** by [storing the entries on the voters](../catalog.md): `TestListingIsCompleteOrFails`.
