# F393: a taken-down file with the size of an entry counted as a missing entry

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** After the takedown of a file of 1,020 bytes, every listing took 7 s more and reported an unavailable entry, and `catalog check` exited 1 on a healthy network.
- **Cause.** Every chunk with the size of an entry is a candidate until its content rules that out, and the holders refuse a taken-down one.
- **Fix.** Tables and readers drop a taken-down candidate, except in the query of one name.
- **Cost.** A listing omits an entry whose own chunk is taken down, without a report. A chunk that the denylists of all its holders withhold still counts as unavailable, since no reader can know why.
- **Tests.** `TestTakenDownFileWithTheSizeOfAnEntryIsNoMissingEntry`.
