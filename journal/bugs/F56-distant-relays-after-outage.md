# F56: After an outage, a holder kept relays that readers did not find

Found by an independent tester (a model), on large networks.

**Symptom.** On about 500 nodes, 5 of 38 reads from a last signer behind NAT timed out after an outage of 16 to 24 s of its link.

**Cause.** The node marked its closest neighbors unresponsive during its own outage, and its lookups then skipped them.

**Fix.** The table recognizes an outage of the node's own link, and no lookup skips a node for a timeout in it. While a relay is not among the 10 closest nodes that peers list, the attacher repeats its lookup without the throttle, and asks every listed node.

**Cost.** A lookup every 5 s while the relays are distant.

**Test.** `TestNodeBehindNATReturnsToTheClosestRelaysAfterAnOutage` in internal/membership. After the fix, all 204 reads succeeded in 5 runs of the tester's script on 480 nodes.
