# F390: a single-stack reader could not reach a holder whose relays had only the other family

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 4 signers killed and the fifth behind a firewall, an IPv6-only reader timed out, although dual-stack nodes ran among the 20 closest. So did an IPv4-only reader if the relays were IPv6-only.
- **Cause.** A node attached to its 5 closest neighbors whatever their families, and no route has two relays.
- **Fix.** For a family that none of the 5 has, it also attaches to the closest of its 20 neighbors that has it.
- **Cost.** One more keepalive every 5 s for such a node. That family has one relay, so its loss interrupts those readers until the next keepalive has replaced it. Holders on earlier releases keep the bug.
- **Tests.** `TestNodeAlsoAttachesToTheClosestRelayOfAnotherFamily`.
