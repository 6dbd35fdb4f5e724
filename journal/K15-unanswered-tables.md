# K15: A listing accepted a page without 5 of its tables

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** The only tables with an entry did not answer, and `catalog` exited 0 without it.
- **Cause:** `askRemainingTables` ignored its own failure.
- **Fix:** If 5 tables do not answer, the voters are asked again, which detects a new partition. If 5 that were live do not, the page is repeated until its timeout. Tables that the reader already has as unresponsive do not fail a page: with a fifth of the nodes offline, 5 of 20 are for 37% of the pages (binomial), so no large listing would succeed. An entry that only such tables have is listed once its holders republish it.
- **Cost:** A listing times out while 5 of the closest tables stall.
- **Test:** TestListingFailsWhileFiveTablesDoNotAnswer.
