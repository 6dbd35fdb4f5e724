# F331: a restarted node signed handoffs of chunks that its denylist withholds

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** While 5 nodes with a name on their denylists restarted, a drain deleted 14 of 20 last served replicas.
- **Cause.** The check of F315 used the denylist's ranges, which are empty until its lines have been looked up.
- **Fix.** A node answers such a `STORE` with busy in its first 2 s, and while a lookup has not succeeded. Each lookup counts for 2 minutes at most, so that a lost or mistyped line cannot stop all handoffs. After that, [F47](F47-denylist-after-outage.md) applies.
- **Cost.** After a start or a new line, a node takes no handoff or surplus copy for up to 2 minutes. A drain in a network without 5 other nodes can then fail, and has to be repeated.
- **Tests.** `TestNodeSignsNoHandoffBeforeItsDenylistIsResolved`, `TestUnresolvableDenylistLineDelaysHandoffsOnlyForMinutes`.
