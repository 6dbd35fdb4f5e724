# F140: `check` through a local node with a hung disk never ended

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `check --timeout 10s` had not ended after 240 s.
- **Cause.** The check read the node's own replica with no timeout. So did `drain` and `drain --cancel`, and `check --repair` waited for its own blocked worker.
- **Fix.** These calls end when the store's watchdog reports the hang, and the replica counts as unreachable. A shorter timeout would report the replicas of a slow disk as absent. A handoff that the hang interrupted left its replica retired until the next start, and is now undone within minutes.
- **Cost.** A check that starts before the watchdog has noticed takes up to 40 s. The blocked operations remain until the disk answers.
- **Tests.** `TestCommandsEndWhileTheLocalDiskHangs`.
