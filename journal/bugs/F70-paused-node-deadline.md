# F70: A call overruns its deadline while the node is paused

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** `Stat` with a deadline of 1 s took 28 s.
- **Cause:** The refresh of the blocked ranges held a mutex across the call to the node.
- **Fix:** Each caller that finds the copy expired calls the node under its own context, without the mutex.
- **Cost:** Concurrent callers can refresh at the same time.
- **Test:** `TestBlocklistRefreshDelaysNoOtherCaller`.
