# F43: A gateway misses takedowns without its local node

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** With the node stopped or rolled back to the first release, taken-down files got 200.
- **Cause:** A failed refresh of the blocked ranges renewed the old copy.
- **Fix:** A failed refresh renews nothing. While the node is stopped, the copy serves until it is 30 s old, and then reads fail with `ErrNoNode`.
- **Failed attempt:** Without those 30 s, a restart of the node broke every download in progress, as in F60.
- **Cost:** Cached content is unavailable once the local node has been down for 30 s, and no client reads through a first-release node.
- **Test:** `TestUnknownTakedownsGiveARetryableError`, `TestBlocklistOutlastsOnlyAShortStopOfTheNode`.
