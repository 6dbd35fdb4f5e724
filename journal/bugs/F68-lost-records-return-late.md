# F68: Lost provider records took minutes to return

- **Found by** an independent tester (a model), on storage.
- **Symptom.** After 60 tables were lost, 12 of 60 chunks had no record a minute later, and reads timed out.
- **Cause.** A spot check covered the region of one table. And one that needed a lookup was charged for it, which delayed the next by 6 to 10 minutes.
- **Fix.** A check goes on through the other regions, within its traffic budget or while it finds errors. Publications that no correction has prompted have their own pace. The first change alone failed the test.
- **Cost.** An idle holder's checks use up to about 150 B/s, not 25, which is within their budget of 200. Spilled records whose 20 closest tables remain full are still found one chunk at a time.
- **Tests.** `TestOneSpotCheckRestoresTheRecordsOfEveryRegion`.
