# F41: a list of cutoffs in the configuration file voided nothing

- **Found by:** an independent tester (a model), on other testers' leads.
- **How it showed:** With two elements in `last_valid`, `publisher revoke` exited 0, and both names kept their later editions.
- **Cause:** A configured list is joined with its flag's separator, and this flag had none, so it became one name.
- **Fix:** The separator is a line feed, which no name contains. No other flag lacks one.
- **Cost:** None.
- **Test:** `TestRunningAnArchive` (cmd/lumen).
