# F326: the advice for an ambiguous `--exclude` published excluded files

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** A path from the working directory, moved to `.lumenignore` as advised, matched nothing. It was never released.
- **Cause.** The error of F310 did not say to make it relative to the tree.
- **Fix.** It does, and recommends `--dry-run`.
- **Cost.** Such a pattern is still refused if another one excludes the ambiguous entry.
- **Tests.** None: only the message changed.
