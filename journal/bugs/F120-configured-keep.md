# F120: `keep` in the configuration file broke `drain --cancel`

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** It exited 2.
- **Cause.** A configured value counted as a flag, and the two exclude each other.
- **Fix.** A flag on the command line overrides the settings that it excludes.
- **Cost.** None.
- **Tests.** `TestCommandLineOverridesAnExclusiveSetting`.
