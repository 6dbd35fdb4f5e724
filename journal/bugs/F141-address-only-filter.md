# F141: a holder behind a firewall that filters by address alone was unreadable

- **Found by** an independent tester (a model), on the core.
- **Symptom.** In a network of 20 nodes it reported "direct" and had no relay, and a new reader timed out.
- **Cause.** Once a node has contacted every prober, its test uses pings from new ports, which such a firewall admits. Fallback ended after 10 minutes.
- **Fix.** Fallback stays until a prober that the node has not contacted reaches it. `status` still says "direct", which the node cannot refute.
- **Cost.** In a small network every record asks for fallback, which sends nothing until a caller needs it.
- **Tests.** `TestNodeKeepsItsFallbackWhileOnlyContactedPeersHaveReachedIt`.
