# F375: behind proxied bootstrap peers, nodes never found each other

- **Found by** a developer (a model), after the script of [F72](F72-proxied-bootstrap-peers.md) had failed once.
- **Symptom.** With every bootstrap peer behind a proxy that rewrites source addresses, each public node knew only those peers. In 6 of 6 runs, the network was not founded and `put` exited 5. In 3 of 40, a public node was not confirmed as reachable within 60 s, for lack of a second prober.
- **Cause.** A table admitted a caller only if its packets came from an address of its record. Behind the proxy none do, so the bootstrap peers listed only nodes that they had dialed.
- **Fix.** A node with a published address admits a caller at the address of its record, if the validated inbound session has a narrower scope than both addresses.
- **Cost.** Such a node lists that address unverified, as it does those from table sync.
- **Tests.** `TestNodesFindEachOtherThroughAProxiedBootstrapPeer`.
