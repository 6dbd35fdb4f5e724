# A gateway misses takedowns without its local node

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** With the node stopped or rolled back to the first release, taken-down files got 200.
- **Cause:** A failed refresh of the blocked ranges renewed the old copy.
- **Fix:** An expired copy is never used. The read fails with `ErrNoNode` or `ErrTimeout`.
- **Cost:** Cached content is unavailable while the local node is down, and no client reads through a first-release node.
- **Test:** `TestUnknownTakedownsGiveARetryableError`.
