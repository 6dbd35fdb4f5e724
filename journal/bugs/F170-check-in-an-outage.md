# F170: an outage ended `check` with a failure that was not retryable

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** It exited 1 after 22 s, with `--timeout 30s`.
- **Cause.** A failed lookup was no `ErrTimeout`, and was repeated only once.
- **Fix.** It is one, and the check of a chunk is repeated until the timeout.
- **Cost.** None.
- **Tests.** `TestCheckWaitsForItsTimeoutInAnOutage`.
- **The last reachable node.** A check through a node that reaches no other table times out, even if holders behind NAT are attached to it. That breaks no promise: a check that cannot be made gives no count, and a lookup without an answer also occurs in the node's own outage (F27). A separate client gets the count. `TestLastReachableNodeFetchesButReportsNoReplicaCount` shows both.
