# F228: `put --exclude=~/PATH` published PATH if `HOME` differed from the user database

- **Found by** a developer (a model), with the test of F225.
- **Symptom.** With such a `HOME`, `put tree --dry-run --exclude=~/tree/private` listed `private`. Bash does not expand that `~`.
- **Cause.** `~/` was expanded only from the user database, so the path was outside the tree and matched nothing.
- **Fix.** A pattern is expanded with both home directories. Other paths keep their meaning, so that no configured directory moves.
- **Cost.** None.
- **Test.** `TestExcludedPathExpandsTheHomeVariable`.
