# F387: a node that restarted during the takedown of a denylisted tree could not drain

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** Every node had the tree on its denylist, and the drain exited 5. It was never released.
- **Cause.** As in [F355](F355-denylist-line-of-a-taken-down-tree.md), the restarted node's line had no ranges, so its handoffs required every block.
- **Fix.** That of F355: the line takes its ranges from the takedown.
- **Cost.** A line with a path has no exact ranges then. The draining node needs the tree's CID on its denylist.
- **Tests.** The second drain of `TestDenylistLineOfATakenDownTreePreventsHandoffs`.
