# F72: behind proxied bootstrap peers, no public node became reachable

- **Found by** an independent tester (a model), on hosts.
- **Symptom.** With every bootstrap peer behind a proxy that rewrites source addresses, public nodes never published an address.
- **Cause.** They took the proxy's bridge address, at which those peers see them, for their own.
- **Fix.** An observed address of a narrower scope than the helper's is replaced by the last plausible one, or by a local address of the helper's scope. The usual test then decides.
- **Cost.** None.
- **Tests.** `TestPublicNodeIgnoresTheAddressOfItsHelpersProxy`. `TestRemotePeerCannotAssignALoopbackAddress` expected no address of a public node; it now expects its own, and none of a node behind NAT.
