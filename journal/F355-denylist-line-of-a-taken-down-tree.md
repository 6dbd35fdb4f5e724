# F355: a denylist line of a taken-down tree does not prevent handoffs (open)

- **Found by** an independent tester (a model), on the fix of F340.
- **Symptom.** 5 nodes with that line restarted during the takedown. The sixth drained, and after the undo only withheld replicas remained.
- **Cause.** Holders withhold the tree's root, so a node cannot learn which chunks its line covers.
- **Fix.** **Open,** and not attempted. Treating the line as pending would stop all handoffs to that node for as long as the takedown lasts. Saving the ranges would cover a restart, but not a line that is added later.
- **Cost.** None: nothing changed.
- **Tests.** `TestDenylistLineOfATakenDownTreePreventsHandoffs` is expected to fail.
