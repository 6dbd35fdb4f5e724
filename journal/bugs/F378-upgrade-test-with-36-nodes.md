# F378: The upgrade test failed with its default of 36 nodes

- **Found by** a developer (a model), who ran the command in docs/not-found.md. CI uses 15 nodes.
- **Symptoms.**
  1. In `TestUpgradeUnderLoad`, absent keys timed out after the second upgrade, in 2 of 2 runs.
  2. In a third run, on a saturated host, two voters took 33 and 64 s to report `caught_up` in their second upgrade. The test allows 60 s.
- **Causes.**
  1. The test was wrong. It rolls back a third of the nodes: 4 directly reachable ones of 15 nodes, but 9 of 36. Since [F114](F114-second-upgrade.md), a second upgrade of 5 voters of a shard needs `lumen network repair`. The upgrade steps say so, but the test omitted it.
  2. A restarted voter that cannot merge, because 5 others are down or rolled back, learns that only from its own probe. The probe waited in `rpc.Throttle`, for up to 30 s for each task in the queue. [K74](K74-upgrade-tests.md) had the same cause in gossip.
- **Fixes.**
  1. If more than 4 directly reachable nodes were rolled back, the test runs a repair without `--yes` or `--all` before its final phase. Names must still resolve and accept an edition before that repair, and must resolve after it. With 15 nodes it runs no repair, as before. The timeouts, the workload and the exit codes allowed in each phase are unchanged.
  2. The first probe of a voter that has not caught up skips the throttle.
- **Cost.** On a saturated host, one step of maintenance after a voter's start no longer yields to reads: a call to each other voter, and any change of a list that follows from the answers.
- **Tests.** `TestUpgradeUnderLoad` with 36 nodes. `TestRestartedVoterWithoutAMergeQuorumCatchesUpOnASaturatedHost`, in which the voter took 36 s without the fix.
