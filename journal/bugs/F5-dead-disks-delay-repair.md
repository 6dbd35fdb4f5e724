# F5: Running holders with dead disks were not replaced after 10 minutes

- **Found by:** an independent tester (a model), on storage.
- **Cause:** A live holder's disk was probed hourly.
- **Fix:** Record keepers probe once a scan interval has passed, and co-holders every 10 minutes.
- **Cost:** Up to 24 times as many probes of live holders; the traffic was not measured.
- **Test:** TestRunningHoldersWithoutDisksAreReplacedAfterTheUrgentDelay.
