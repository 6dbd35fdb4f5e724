# F158: `network repair --all` turned a forked name back to an earlier publication

- **Found by** an independent tester (a model), on the voters.
- **Symptom.** The second release had published twice under one encoding, and then once under another. After a repair of a healthy network, the name gave the second publication.
- **Cause.** The first fix of F131 restored reservations that had never existed, and preferred the highest edition after any loss.
- **Fix.** A shard that has lost nothing gets no reservations, and after a loss the name times out.
- **Cost.** See F131.
- **Tests.** `TestRepairGivesNoOtherEncodingPrecedence`.
