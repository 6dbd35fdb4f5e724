# F194: After a repair of lost marks, a name resolved to an older edition

- **Found by:** A review of the code (a model).
- **Showed:** Edition 2 was skipped or void, and all marks were lost and repaired. A reader whose tables lacked edition 3 got edition 1.
- **Cause:** The repair marked only the numbers of valid entries, and a reader checks only the number after its entry.
- **Fix:** Where marks may be lost, an inventory also lists the edition marks of up to 256 numbers below each entry, as a writer does. Nodes of f5e6ecf do not, so one upgraded holder or table of the entry is needed.
- **Cost:** If a later cutoff voids the edition after such a number, the name times out until it is published again. An entry can add 512 positions to an inventory.
- **Test:** TestNetworkRepairRestoresTheMarksOfSkippedAndVoidEditions.
