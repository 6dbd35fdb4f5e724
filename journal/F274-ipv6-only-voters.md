# F274: IPv6-only voters made names and absent keys time out for IPv4-only users

- **Found by** an independent tester (a model), on the core.
- **Symptom.** After 5 IPv6-only nodes had joined 5 dual-stack ones, an IPv4-only client got no name, listing or not-found, and IPv4-only nodes never caught up.
- **Cause.** A leader recruited every node that it could reach. Votes are not relayed.
- **Fix.** An IPv6-only node takes no seat, and leaves its seats, while most of its live peers, and at least 5, have an IPv4 address. Where IPv6-only nodes are the majority they keep voting, because 5 voters alone would tolerate no failure. That case is part of F275.
- **Cost.** A small network with such nodes has fewer voters.
- **Tests.** `TestIPv4ReaderGetsNotFoundBesideIPv6OnlyNodes`.
