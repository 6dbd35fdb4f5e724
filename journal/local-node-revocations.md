# Commands through a local node ignored the revocations of their network file

- **Found by** a developer (a model), in a review of the revocation checks.
- **Symptom.** After `publisher revoke --last-valid`, and before its announcement, a name resolved to a void edition through the local node, and to the valid one without it.
- **Cause.** The node applies its own revocations, and a command compared only the network's ID.
- **Fix.** A command joins by itself if the node lacks any of its revocations. It does not give them to the node, which would announce them.
- **Cost.** One more call on the socket if the two files differ. Until the announcement, such commands start without the node's peers and cache.
- **Tests.** `TestRunningAnArchive`.
