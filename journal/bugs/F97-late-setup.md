# F97: the cluster test reported a false not-found

- **Found by** a run of the checks.
- **Symptom.** `TestClusterSurvivesTheLossOfAMachine` reported `false_not_found` at 0.4 s, and a setup that ended 3.4 s late.
- **Cause.** Two. The testbed recorded a late preload as acknowledged before time 0: pausing one machine's runner for 22 s gave 2 to 4 such reports in 3 of 3 runs, for files that were not yet uploaded. And on a busy host, a new node's first copy of records waited in `rpc.Throttle` for the calls of its own join (K26). With 45 busy loops on 6 cores, the storage nodes were ready after 15 to 19 s and the setup failed; with no throttle, after 7 to 9 s (one run each).
- **Fix.** A cluster's time runs from time 0 on every machine; the paused runs then have no violation. The first copy of records is not throttled, but its retries are. A build that exempted all of them took 8 to 12 s under the same load, and passed. The test is unchanged.
- **Cost.** A node that joins on a saturated host makes one copy at full speed.
- **Tests.** `TestLateSetupUsesTheTimeOfTheCluster`, `TestNewNodeCatchesUpOnASaturatedHost`.
