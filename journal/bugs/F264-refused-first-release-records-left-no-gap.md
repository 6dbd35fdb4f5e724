# F264: Refused records of the first release left no gap

- **Found by** an independent tester (a model), on provider tables.
- **Symptom.** With 100 uploads on 6 first-release nodes, and 54 new nodes with `--provider-limit 200`, `check` called 16 to 18 healthy files unreadable.
- **Cause.** F260 added no gap for receipts without an authorization, since anyone can make them up. The first release writes no others.
- **Fix.** A refused group of up to 8 receipts leaves a gap, with or without an authorization.
- **Cost.** A stranger's made-up records can cause gaps, and keep others from ending. Searches and listings there ask up to 160 tables, and a listing needs answers from most of those that it asks.
- **Not covered.** The false not-found of the same case is F265.
- **Test.** `TestRefusedRecordsOfTheFirstReleaseCauseAGap`.
