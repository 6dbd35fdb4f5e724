# F274: IPv6-only voters made names and absent keys time out for IPv4-only users (narrowed, open)

- **Found by** an independent tester (a model), on the core.
- **Symptom.** After 5 IPv6-only nodes had joined 5 dual-stack ones, an IPv4-only client got no name, listing or not-found, and IPv4-only nodes never caught up.
- **Cause.** A leader recruited every node that it could reach. Votes are not relayed.
- **Fix.** An IPv6-only node takes no seat in a shard that has 9 IPv4 voters and a write quorum. **Open** for nodes that join earlier, as in the tester's script, or that have a seat already. A seat has one address, so a dual-stack voter that published IPv6 first does not count toward the 9. Only the leader recruits, so an IPv6-only one adds no IPv4-only node; another choice of leader was not attempted.
- **Failed attempts.** The first made such nodes leave among 5 or more live IPv4 peers. The script passed, but another tester showed that one crash then stopped the uploads of 9 nodes, that an IPv6-only founder no longer counted, and that unmerged voters could not leave. The second let up to 4 of them, by ID, fill a list of 9. That ended those regressions, but the original script failed again.
- **Cost.** A network with such nodes can have 9 voters instead of 20.
- **Tests.** `TestIPv4ReaderGetsNotFoundBesideIPv6OnlyNodes`. `TestIPv4ReaderGetsNotFoundBesideIPv6OnlyVoters` and `TestIPv4ReaderGetsNotFoundAfterIPv6OnlyNodesJoinFiveFounders` are expected to fail.

**Fixed** by [relayed votes](../relayed-votes.md). The two expected failures now assert the promise.
