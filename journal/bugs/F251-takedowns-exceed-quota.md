# F251: takedowns took a full node beyond its quota

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** With a quota of 8 MB and 2.1 MB of takedowns, the directory had 8.97 MB.
- **Cause.** No share of the quota covered `takedowns.bin`, which can have 8 MiB, and twice that while it is replaced.
- **Fix.** A quota of 256 MiB or more reserves that, with `provider_limit` too, which the first fix missed. **Open** for smaller ones, as in the reproduction: the reserve would leave little or no space for replicas. Taking it once it is needed does not help a full node, which may delete no replica, and a node that did not save takedowns would lose them at a restart.
- **Cost.** 16 MiB less for replicas.
- **Tests.** `TestQuotaLeavesSpaceForTheTakedowns`, which expects a failure at 64 MiB.
