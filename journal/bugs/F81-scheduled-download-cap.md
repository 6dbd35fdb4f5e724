# F81: a schedule's download cap did not apply to downloads

- **Found by** an independent tester (a model), on the operator's tools, and two others.
- **Symptom.** `get` through a node with a rule of 4 Mbit/s ran at 1 Gbit/s.
- **Cause.** The downloader got the static rate once.
- **Fix.** It reads the shared cap of F82 at each tick, and the schedule sets that. The monthly budget still does not slow the user's own downloads.
- **Cost.** None without a cap.
- **Tests.** `TestOnlyAScheduleSlowsOwnDownloads`.
