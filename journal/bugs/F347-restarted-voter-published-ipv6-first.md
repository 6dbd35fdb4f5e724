# F347: A restarted dual-stack voter published IPv6 as its first address

- **Found by** an independent tester (a model), on recent changes.
- **Symptom.** After a rolling restart of 10 dual-stack voters, fewer than 9 had IPv4 first, so 8 IPv6-only nodes took permanent seats. IPv4-only readers got no listing or not-found.
- **Cause.** `findIPv4Helper` tried only the nodes that the first answering peer listed. An IPv6-only peer lists no IPv4 address.
- **Fix.** A storage node with an untranslated IPv4 address also tries its routing table and its bootstrap peers. A node behind IPv4 NAT does not, so it keeps its public IPv6 address. If no peer answers on IPv4, the node still publishes IPv6 first (F274).
- **Cost.** If all those peers are down, the join waits for the timeouts of their pings.
- **Tests.** `TestOnlyUntranslatedNodeFallsBackToKnownIPv4Peers`.
