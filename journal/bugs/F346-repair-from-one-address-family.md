# F346: an unconfirmed repair from an IPv4-only host led to false not-founds

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** After an upgrade, it exited 0 without the marks of files that only IPv6-only nodes had. Those exited 3 once the nodes were cut off.
- **Cause.** A node that answered through a relay counted as reached. Unlike one behind NAT, it has a provider table, whose inventory was not read.
- **Fix.** Such a node counts only if its relay does not list it as a table. With 5 others in a sample, the repair changes nothing and exits 1. For fewer, see [F376](F376-repair-missed-a-minority-address-family.md).
- **Cost.** One more request for each sampled node behind NAT. A network with both families needs a dual-stack host for that repair.
- **Tests.** `TestUpgradeRepairNeedsEveryAddressFamily`.
