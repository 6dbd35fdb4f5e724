# F376: an upgrade's repair missed a minority of another address family

- **Found by** a developer (a model), from a lead on the fix of [F346](F346-repair-from-one-address-family.md).
- **Symptom.** 7 IPv6-only nodes had every replica and record of 32 files, and no sample had 5 of them. An unconfirmed repair from an IPv4-only host exited 0. All 32 files exited 3 once those nodes were cut off. The script deletes the remembered peers, in place of a network that is large enough to dilute that sample.
- **Cause.** The check relied on samples of all nodes. A writer reaches only nodes of its own family, so a few of those can have all of a chunk.
- **Fix.** The repair reads the routing tables of the nodes that may be dual-stack, with `GET`, which every release answers. It counts the listed nodes of another family whose inventories it cannot read. With 5, the first repair of an upgrade changes nothing and exits 1. If running nodes list under 5 of them as live, [F155](F155-repair-after-restart-in-partition.md) applies.
- **Cost.** A repair that depends on inventories makes one request for each 20 entries of those tables, for up to 15 s. That limit can leave entries of a very large table unread.
- **Tests.** `TestUpgradeRepairCountsUnsampledTablesOfAnotherAddressFamily`.
