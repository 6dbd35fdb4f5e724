# F131: a repair sent a name with two encodings back to an old edition

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** After all voters had lost their journals, `resolve` gave edition 1 of 3.
- **Cause.** The highest edition won only with reservation marks, which the repair did not restore.
- **Fix.** Holders list the reservation of an entry whose name has several encodings, and the flag of lost marks counts as one.
- **Cost.** After a repair, spellings that the second release forked resolve to the highest edition among them.
- **Tests.** `TestRepairKeepsTheEncodingsOfANameJoined`, which was written with the fix.
