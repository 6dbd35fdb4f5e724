# F174: A reader kept a revoked moderator's takedown

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** After the revocation of the only moderator and a restart of the nodes, every `cat` of a reader that had cached the takedown exited 6.
- **Cause.** The restarted nodes advertised no takedowns, so the reader compared no digest and never learned the revocation.
- **Fix.** A process with stored takedowns compares digests whenever it meets an upgraded peer. It also saves its set after it has learned revocations.
- **Cost.** A few round trips, in the first command after the revocation.
- **Test.** `TestRevocationVoidsACachedTakedownAfterTheNodesRestart`.
