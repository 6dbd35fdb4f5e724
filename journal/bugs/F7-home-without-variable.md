# F7: without `HOME`, `get --overwrite` deleted the home directory

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** Under `env -i`, `get --output HOME_DIRECTORY --overwrite` exited 0 and deleted the files there.
- **Cause.** The check read only `HOME`, and took any error for permission.
- **Fix.** The homes of `HOME`, of the user database and of `SUDO_USER` are all protected, and so is the source of a bind mount of one. If the working or home directory cannot be determined, no directory is overwritten. A twin: `real/typo/..` was cleaned to `real`, which was then replaced or uploaded; it is now an error.
- **Cost.** `--overwrite` lists the directories of the old copy at each of its four checks.
- **Tests.** `TestHomeOfTheUserDatabaseIsNeverReplaced`, `TestSourceOfBindMountedHomeIsNeverReplaced`, `TestOverwriteRefusesAParentOfAnAbsentDirectory`.
