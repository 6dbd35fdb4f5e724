# F150: a Greek name timed out under a low download cap

- **Found by** an independent tester (a model), on storage and names.
- **Symptom.** At 128 kbit/s, `resolve` exited 4 and advised a repair.
- **Cause.** Each Greek mu had a variant with the micro sign, which gave about 100 encodings, and each page waited for the cap within one timeout.
- **Fix.** Only a mu outside a Greek word has that variant, and the pages of a name do not wait.
- **Cost.** None.
- **Tests.** `TestGreekNameResolvesUnderTheLowestDownloadCap`.
