# F281: a refused group of over 8 receipts left no gap

- **Found by** a developer (a model), from a lead, in a unit test.
- **Symptom.** A table refused 9 receipts of a new key without an authorization, and stayed complete for that key.
- **Cause.** The fix of F264 treated such a group as made up, but repairs can give a first-release chunk that many holders.
- **Fix.** Any refusal leaves a gap while the table has fewer than 5 holders of the key, unless it would take a stored key past the limit of 32 records.
- **Cost.** None: smaller made-up groups could already cause gaps.
- **Test.** `TestRefusedRecordsOfTheFirstReleaseCauseAGap`. In `TestMadeUpRecordsCauseNoGap`, the case that asserted the bug now expects a gap for that key alone.
