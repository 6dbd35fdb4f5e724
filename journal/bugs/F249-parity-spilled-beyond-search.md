# F249: readers missed parity whose records had spilled far

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 68 full tables, `put` saved parity, but `check` gave margin 0, and one lost chunk made the file unreadable.
- **Cause.** Records spill to rank 160, and the search for parity lists ended at 60.
- **Fix.** That search continues past full tables by the rule of every lookup of holders.
- **Cost.** Up to 100 more nodes are asked where most tables are full.
- **Tests.** `TestParityListIsFoundBeyondManyFullTables`.
