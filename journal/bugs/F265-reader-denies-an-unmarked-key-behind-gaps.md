# F265: A reader denies an unmarked key whose records are beyond gaps

- **Found by** an independent tester (a model), on provider tables.
- **Symptom.** In the case of F264, `network repair` marks 68 to 92 of 100 chunks, and `cat` exits 3 for 8 to 30 of them.
- **Cause.** The repair collects no keys from first-release nodes, so the voters deny the chunks whose records every upgraded table refused. After that denial and 16 empty answers, `concludeSearch` awaits no pending request, not even those that widen the search past tables with spill bits. The search then seems to have run out of nodes.
- **Fix.** The gaps of F264 alone left 12 and 22 files not found. The reader now awaits its requests when most of the 20 closest nodes set spill bits. The first fix counted no answer of theirs as empty, which also ended the parallel probes: another tester showed timeouts of saved files at an RTT of 0.65 s. The chunks stay unmarked, as in K9.
- **Cost.** An absent key takes longer to deny beside full tables. Not measured.
- **Test.** `TestReaderPassesGapsBeforeItDeniesAKeyWithoutAMark`, `TestAnswersOfFullTablesCountAsEmpty`.
