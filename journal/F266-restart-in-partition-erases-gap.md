# F266: tables that restart in a partition erase their gaps

- **Found by** an independent tester (a model), on the fix of F263.
- **Symptom.** For up to 4 s after the partition, `catalog` exited 0 without a spilled entry, in 5 of 7 runs.
- **Cause.** A restarted node's routing table lacks the unreachable spill targets, so its copy seems to have reached all of them.
- **Fix.** **Open, not attempted.** The gap could stay until a table without one is merged, or the voters confirm that there is no partition.
- **Cost.** None.
- **Tests.** The restart in `TestGapOutlivesAnOutageOfTheSpillTargets` is expected to fail.
