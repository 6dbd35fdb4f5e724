# F366: one stopped node made the listing of a small network take 75 s

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Just after one of 12 nodes stopped, `catalog` took 75 s, and a takedown's preview timed out after 4 of 7 editions. It was never released.
- **Cause.** Under 17 nodes, each page waits about 5 s for a table that does not answer, since the reader may not know every table. The page window took that wait for a slow downlink, and ran the 16 pages in sequence.
- **Fix.** A page reports how long it waited for at most 4 tables after the last byte of any answer, and the window subtracts that. Each page still waits for the same tables, so completeness is unchanged.
- **Cost.** Such a listing still takes about 10 s, with one wait for the first 2 pages and one for the others, or 15 s if the window grows in two steps.
- **Tests.** `TestPagesWaitConcurrentlyForAStoppedTable`.
