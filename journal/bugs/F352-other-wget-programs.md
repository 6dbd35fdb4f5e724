# F352: `wget -c` of BusyBox and Wget2 joined two editions

- **Found by** an independent tester (a model), on clients and connectors.
- **Symptom.** Both exited 0 with the start of one edition and the rest of another.
- **Cause.** The gateway recognized only the user agent `Wget/`.
- **Fix.** It accepts any that starts with `wget`, in either case. A program with another user agent, as after `curl -A`, is F139.
- **Cost.** None.
- **Tests.** `TestDownloadToolsGetRangesOfANameOnlyForAnUnchangedFile`.
