# F320: absent keys timed out for a reader that could not reach 5 running nodes

- **Found by** an independent tester (a model), on address families.
- **Symptom.** A reader with an unrouted IPv6 address got no not-found beside IPv6-only nodes. It was never released.
- **Cause.** The fix of K9 counted unreachable nodes even where no upload can lack a mark.
- **Fix.** They count only if one of the closest nodes that answered runs the first release.
- **Cost.** K9 remains where those 5 are the only such nodes near the key, and this timeout where there are others.
- **Tests.** `TestNotFoundPassesOverAtMostFourUnreachableNodesThatAreListed`.
