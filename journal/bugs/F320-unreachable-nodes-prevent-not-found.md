# F320: absent keys time out for a reader that cannot reach 5 running nodes

- **Found by** an independent tester (a model), on address families.
- **Symptom.** A reader with an unrouted IPv6 address got no not-found beside IPv6-only nodes. Another tester killed 48 of 120 nodes, none a voter: not-found then took 30 to 41 s, and 1 of 16 reads timed out. The second release took 1 to 3 s.
- **Cause.** The fix of K9 counts unreachable nodes even where no upload can lack a mark.
- **Fix.** **Attempted, and undone.** They counted only if a close node had answered as the first release. The script passed, but another tester then got a false not-found with all nodes of that release unreachable. A contact does not state its release. The fix of K9 stays, since it replaces a wrong answer by a timeout.
- **Cost.** None: nothing changed.
- **Tests.** `TestNotFoundDespiteFiveBlockedRoutes` is expected to fail.
- **Closed** by [the gate](../outdated-peers.md): the voters' denial no longer waits for unreachable tables. `TestNotFoundDespiteFiveBlockedRoutes` now asserts the promise.
