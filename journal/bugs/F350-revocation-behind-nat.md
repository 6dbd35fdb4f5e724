# F350: nodes behind NAT stored a revoked key's new chunk

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** For up to 6 s after `announce` exited 0, nodes behind NAT accepted the chunk. It stayed readable, and could stop a drain.
- **Cause.** Lists were pushed only to entries of routing tables. Attached nodes waited for a `PONG`.
- **Fix.** A relay pushes each change of its revocations to its attached nodes, with the existing messages.
- **Limit.** The confirmation does not wait for the push, so that an offline node cannot fail `announce`. An attached node accepts the key until the push arrives, or until a `PONG` if all its relays run an earlier release.
- **Cost.** For each change, one exchange of at most 10 s with each of up to 256 attached nodes. Each of those passes the change on to 8 peers.
- **Tests.** `TestRelaysPushRevocationsToAttachedNodes`.
