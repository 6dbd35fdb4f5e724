# F134: a list under `exclude` made the configuration file invalid

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `put`, `node` and `gateway` exited 2. This was never released.
- **Cause.** The flag had become a named type, which kong does not report as a slice.
- **Fix.** The settings look at the kind of the type.
- **Cost.** None.
- **Tests.** `TestConfiguredListOfPatternsApplies`, which was written with the fix.
