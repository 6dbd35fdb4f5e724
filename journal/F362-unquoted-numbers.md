# F362: an unquoted number in the configuration file changed its spelling

- **Found by** an independent tester (a model), as a lead from the code.
- **Symptom.** With `exclude = [1.10, 2019_01]`, the effective patterns were `1.1` and `201901`, so `put` did not exclude the directories that the file named. `name = 1.10` became `1.1`.
- **Cause.** TOML parses these as numbers, and the settings formatted the number as text.
- **Fix.** A setting that takes text refuses a number, with exit code 2.
- **Cost.** `exclude = [2019]`, which worked, needs quotes too: the parser does not keep the spelling.
- **Tests.** `TestSettingPrecedence`.
