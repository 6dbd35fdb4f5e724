# F275: a single-stack caller cannot reach the voters of the other family (open)

- **Found by** an independent tester (a model), on the core.
- **Symptom.** Among 7 dual-stack and 13 IPv4-only nodes, an IPv6-only client read CIDs, but got no name, listing or not-found.
- **Cause.** Votes are not relayed.
- **Fix.** **Open,** and not attempted. A relay could forge a relayed denial, and the voter would take the call for the relay's own, with its rights. A safe relay needs sessions from end to end, which is a new protocol that no released voter has. Preferring dual-stack voters cannot help where they are too few.
- **Cost.** None: nothing changed.
- **Tests.** `TestIPv6ReaderGetsNotFoundBesideIPv4OnlyVoters` is expected to fail.

**Fixed** by [relayed votes](../relayed-votes.md). The expected failure now asserts the promise, for names and listings too.
