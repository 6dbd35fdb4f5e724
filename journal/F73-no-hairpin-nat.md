# F73: without hairpin NAT, `put` cannot use a node on its own LAN

- **Found by** an independent tester (a model), on hosts.
- **Symptom.** In a network of exactly 5 nodes, an upload from that LAN is refused. Reads and `check` reach the node through a neighbor, and in a larger network the upload takes another node.
- **Cause.** The writer's lookup returns only nodes that answer at their address.
- **State.** Open; no code was tried. `STORE` could go through a neighbor, but the upload also needs that node's vote and provider table. Those calls are not relayed, since a relay could forge their answers and so acknowledge a mark that no voter has. A fix needs signed answers or discovery on the LAN, which are new protocol features.
- **Test.** `TestUploadUsesANodeBehindTheWritersOwnRouter`, expected to fail.
