# F260: After a revocation, listings omitted entries and `check` called healthy files unreadable

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 80 uploads of a revoked publisher and 54 new nodes with small tables, `catalog` exited 0 without about 20 entries.
- **Cause.** The share for revoked keys refuses at half of the limit, but only a table near its whole limit reported that records may have spilled.
- **Fix.** A table remembers the keys that it has refused, for any reason, as gaps. There it is not complete and sets spill bits, until a copy succeeds without a refusal. Reporting a full share as a full table was rejected: five made-up identities could then widen every lookup.
- **Twins.** A restart forgot refusals (now a marker file). A table that had capacity again was complete at once. A new table copied only from the 40 closest, although all of them had refused the record. The first attempt let a copy between a refusal and its spill remove the gap.
- **Cost.** A page of a listing inside the gaps asks up to 160 tables, and so does the paced copy. A status has one more optional field.
- **Not covered.** Refused receipts without any authorization caused no gap until F264. Tables of earlier releases report no gaps.
- **Tests.** `TestTableWithAFullShareIsIncompleteAfterRestartsAndJoins`, `TestMadeUpRecordsCauseNoGap`, `TestGapEndsOnlyAfterACopyWithoutARefusal`.
