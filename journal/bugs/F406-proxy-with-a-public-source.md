# F406: bootstrap peers behind proxies with a public source found no network (open)

- **Found by** an independent tester (a model), on the fix of F375.
- **Symptom.** With all 3 bootstrap peers behind forwarders that masquerade to a public address, the other nodes had no neighbors, and `put` exited 5.
- **Cause.** A proxy is recognized only by an observed address of a narrower scope. Otherwise each caller takes that address for its NAT's.
- **Fix.** Not attempted. The observed address is the peer's own, but so it is for a caller behind the same router.
- **Tests.** `TestNodesFindEachOtherThroughAProxyWithAPublicSource` is expected to fail.
