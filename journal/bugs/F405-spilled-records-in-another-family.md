# F405: a single-stack reader misses records that spilled in the other family (open)

- **Found by** an independent tester (a model), on the fix of F395.
- **Symptom.** With 33 full nodes and 7 IPv4-only ones with room, an IPv6-only reader timed out on 7 or 8 of 20 files. Before that fix it was 20 of 20. A dual-stack reader got all.
- **Cause.** A fetch and a repair keep only the 20 closest tables that a relay lists, and ignore the spill that those report.
- **Fix.** Not attempted. It needs a wide search through relays.
- **Tests.** `TestFetchReadsRecordsThatSpilledInAnotherAddressFamily` is expected to fail.
- **Since.** A fetch asks a relay for the next 20 tables, up to 160, and that test passes. It was not run on real processes. `check` and repair still read only the closest 20.
