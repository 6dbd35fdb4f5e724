# F187: after claim conflicts, a cutoff made the name time out

- **Found by** an independent tester (a model), on the fix of F165. It was never released.
- **Symptom.** After concurrent publications and `revoke --last-valid NAME=1`: "edition 2 exists, but no node delivered it".
- **Cause.** All claims of edition 2 failed, and a later writer marked it. A reader could not tell that gap from a valid entry that it had missed.
- **Fix.** A writer adds skip marks to the numbers that it passes over, and publication marks to its own. A reader passes over a number with only the former, if it has asked all tables, every chunk is delivered and no marks are lost. That covers interrupted publications too.
- **Cost.** 2 more marks for each number. Such a name resolves in the second attempt. f5e6ecf writes no publication marks, so an entry of it that a concurrent writer has skipped is protected only by its provider records.
- **Open.** Readers of f5e6ecf stop at any gap, and time out until the name is published again. Only an entry fills a gap, and it could share its edition with a delayed writer's. Undoing claims would bring back F165, which lost publications.
- **Tests.** `TestCutoffPassesOverSkippedEditions`. `TestClaimConflictLeavesNoGapForTheSecondRelease` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestRevocationNamesTheLastValidEditions`.
