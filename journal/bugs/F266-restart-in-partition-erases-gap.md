# F266: tables that restart in a partition erase their gaps

- **Found by** an independent tester (a model), on the fix of F263.
- **Symptom.** For up to 4 s after the partition, `catalog` exited 0 without a spilled entry, in 5 of 7 runs.
- **Cause.** A restarted node's routing table lacks the unreachable spill targets, so its copy seems to have reached all of them.
- **Fix.** A copy without a complete source first asks the voters, whose list survives a restart, and keeps the gaps if 5 do not answer.
- **Twin.** With the voters online and only the spill targets offline, a restart erased the gap too. Saved and reported mass departures now count as missed targets, and gaps stay until a neighbor has reported.
- **Cost.** One round of voter calls, of up to 5 s, for each such copy. While 5 voters are offline and no table is complete, gaps stay, and searches in them ask up to 160 tables.
- **Not covered.** Fewer than 18 offline spill targets are no mass departure. That is the open case of F263.
- **Tests.** `TestGapOutlivesAnOutageOfTheSpillTargets`, `TestGapOutlivesARestartWhileOnlyTheSpillTargetsAreOffline`.
