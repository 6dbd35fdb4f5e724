# F131: a repair sent a name with two encodings back to an old edition

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** After all voters had lost their journals, `resolve` gave edition 1 of 3.
- **Cause.** The highest edition won only with reservation marks, which the repair did not restore.
- **Fix.** With the flag of lost marks, such a name times out. For a repair of the second release, which sets no flag, holders list the reservation of an entry whose name has several encodings.
- **Failed attempt.** Taking the highest edition after any repair caused F158.
- **Cost.** The name has to be published again.
- **Tests.** `TestRepairGivesNoOtherEncodingPrecedence`.
