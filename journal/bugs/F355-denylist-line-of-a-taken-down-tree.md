# F355: a denylist line of a taken-down tree did not prevent handoffs

- **Found by** an independent tester (a model), on the fix of F340.
- **Symptom.** 5 nodes with that line restarted during the takedown. The sixth drained, and after the undo only withheld replicas remained.
- **Cause.** Holders withhold the tree's root, so the lookup waited for the undo, and the line counted as resolved without ranges.
- **Fix.** The takedown's statement has the ranges of the whole tree. A line without a path denies those. For a line with a path they are an upper bound: the node signs no handoff of them until its lookup succeeds, but its own drain exempts none. A lookup that fails checks for a takedown again. Treating the line as pending would have stopped all handoffs to the node for as long as the takedown lasts.
- **Cost.** During the takedown, a drain of the tree's chunks needs 5 other nodes without an unresolved path in that tree, or the tree's CID on the draining node's denylist.
- **Tests.** `TestDenylistLineOfATakenDownTreePreventsHandoffs`, `TestDenylistLineOfAnotherPathPreventsHandoffsOnlyUntilTheUndo`, `TestTakedownDuringADenylistLookupPreventsHandoffs`.
