# F362: an unquoted number in the configuration file changed its spelling

- **Found by** an independent tester (a model), as a lead from the code.
- **Symptom.** With `exclude = [1.10, 2019_01]`, the effective patterns were `1.1` and `201901`, so `put` did not exclude the directories that the file named. `name = 1.10` became `1.1`.
- **Cause.** TOML parses these as numbers, and the settings formatted the number as text.
- **Fix.** A setting that takes text gets the literal as it is spelled in the file. A nested list is refused.
- **Failed attempt.** The first fix refused numbers. Another tester showed that it missed dates with a time, and that it stopped every command whose file had `name = 2024`.
- **Cost.** The file is parsed three times.
- **Tests.** `TestUnquotedTextSettingKeepsItsSpelling`.
