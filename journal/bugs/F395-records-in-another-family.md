# F395: a single-stack reader did not read the records of a saved chunk in the other family

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With full tables on all dual-stack nodes, an IPv6-only reader timed out on about a fifth of the saved files, with no fault.
- **Cause.** A fetch asked the tables that only a relay reaches after the voters' denial alone, which a saved key never gets.
- **Fix.** It also asks them if it has no live holder, and the voters have not denied the key or it has stalled.
- **Cost.** Up to 20 relayed requests for such a fetch.
- **Tests.** `TestFetchOfASavedChunkReadsTheTablesOfAnotherAddressFamily`.
