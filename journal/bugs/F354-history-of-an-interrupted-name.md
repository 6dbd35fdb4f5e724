# F354: one interrupted publication made a long-lived name time out on slow links

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 450 editions and a link of 128 kbit/s, `resolve` and `put --name` exited 4. The second release did not.
- **Cause.** If the highest entry had no acceptance marks, the whole history was read, within one timeout despite progress. The next writer then wrote supersession marks for every edition.
- **Fix.** A reader omits the history if the highest entry has attempt marks, its edition has no edition marks, and no marks are lost. No entry of that edition is then acknowledged, so the history cannot change the result. A writer supersedes only the editions from the last accepted one on, as it does without an interruption.
- **Twin.** A revoked key, or an entry that the second release abandoned, also needs the history. Its progress now restarts the timeout of readers and writers. A history from all tables does not: it follows a failed attempt, and would delay a timeout by minutes.
- **Cost.** Two more round trips for a reader of an entry without acceptance marks. A resolution that reads the history can exceed `--timeout` by the time of that read. The first publication after an interruption still reads the history.
- **Tests.** `TestCostOfAnInterruptedPublicationIsIndependentOfTheEditionCount`, `TestProgressOfTheHistoryRestartsTheResolutionTimeout`. `TestInterruptedEntryLosesItsEditionToAnAcknowledgedOne` guards the conditions.
