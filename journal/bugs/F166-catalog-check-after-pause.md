# F166: `catalog check` called healthy entries unreadable

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** After a pause of the local node for 40 s, up to 4 of 400 entries had 0 live replicas.
- **Cause.** Any timeout counted as a loss if one later check of the root returned, whatever that showed.
- **Fix.** A timeout is a loss only if the root then has no verified or busy holder, or the check of the chunks has found an unreadable file. Otherwise the entry is checked again.
- **Cost.** A second such timeout ends the command with exit code 4. It resumes at that entry.
- **Tests.** `TestCatalogCheckTakesNoTimeoutOfHealthyContentForALoss`, `TestCatalogCheckReportsARootThatNoHolderServes`.
