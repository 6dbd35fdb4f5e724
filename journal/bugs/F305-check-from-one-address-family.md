# F305: from an IPv6-only host, `check` called healthy files unreadable

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 5 dual-stack and 59 IPv4-only nodes, about a tenth of the files had no replica, although `cat` read them.
- **Cause.** A lookup asks only the nodes that it can dial, and none of those had the records.
- **Fix.** A single-stack node that finds under 5 records also sends a relayed `GET` to the 20 closest attached nodes, which include those of the other family.
- **Cost.** Up to 20 small requests, and 3 s, for each such chunk.
- **Tests.** `TestIPv6CheckReadsTheTablesOfIPv4OnlyNodes`.
