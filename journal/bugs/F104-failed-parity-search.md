# F104: a short outage disabled parity for a read

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** After a 12 s outage of the reader, a lost chunk timed out although its parity was intact.
- **Cause.** A search that no node answered counted as empty, was cached for 30 s and was not repeated. `check` gave margin 0 for it.
- **Fix.** A search that most nodes do not answer is an error. Readers repeat it until the fetch ends, and `check` fails. A missing chunk accepts an empty result only from a search that began after the chunk became late.
- **Cost.** Missing chunks without parity cause more searches, one at a time for each scope.
- **Tests.** `TestFailedParitySearchIsRepeated`, `TestUnansweredParitySearchIsAnError`, `TestEmptySearchDoesNotHideLaterParity`.
