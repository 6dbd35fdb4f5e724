# F73: without hairpin NAT, `put` cannot use a node on its own LAN

- **Found by** an independent tester (a model), on hosts.
- **Symptom.** In a network of exactly 5 nodes, an upload from that LAN is refused. Reads and `check` reach the node through a neighbor, and in a larger network the upload takes another node.
- **Cause.** The writer's lookup returns only nodes that answer at their address.
- **Fix.** A client repeats an unanswered initiation for its own public address as a broadcast to port 4747. Only the owner of the dialed key can answer, so no message is new, and votes stay authenticated. The LAN address stays inside the transport. The tester's script exits 0, where `put` exited 5.
- **Cost.** Up to 4 broadcasts a second, while a client dials an unresponsive node behind its own router.
- **Rejected.** Relayed votes and provider records could be forged by the relay. A LAN address or port that a peer states would let any peer direct packets at the LAN.
- **Open.** A node on another port or subnet, as behind a carrier's NAT, or with one listen address, gets no broadcast. Storage nodes do not broadcast, since their peers must see them at the address of their record. A client learns its public address from its first answer, so it cannot reach a bootstrap peer behind its router while no other one runs.
- **Tests.** `TestPeerOnTheLANIsReachedUnderItsPublicAddress` and `TestOnlyDialsToTheRouterAreBroadcastAtALimitedRate` in internal/transport. `TestUploadUsesANodeBehindTheWritersOwnRouter`, whose network carries no broadcast, is expected to fail.
