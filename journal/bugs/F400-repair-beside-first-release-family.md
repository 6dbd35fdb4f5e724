# F400: an upgrade's repair misses an address family whose nodes run the first release (open)

- **Found by** an independent tester (a model), on the fix of F376.
- **Symptom.** With 12 IPv4-only, 13 IPv6-only and 1 dual-stack node, the repair from a dual-stack host exited 0 while the IPv6-only nodes ran the first release. Once those were cut off, 10 to 14 of 48 saved files exited 3, in 5 of 5 runs. An earlier build also omitted the marks, but its reads timed out; which change causes the denial is not traced.
- **Cause**, by the code. `checkCoverage` takes half of all nodes as proof that one of a key's tables is read, but a single-stack writer uses only tables of its family. `countUnreadTables` counts first-release nodes that answer as read.
- **Fix.** Not attempted. Coverage needs a count for each family.
- **Tests.** None yet.

**Fixed:** that repair fails while an outdated node answers. Test: script `repair_of_first_release_data`, mutation `repair_outdated`.
