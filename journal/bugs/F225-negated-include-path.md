# F225: `put` ignored a negated `--include` that was a path

- **Found by** an independent tester (a model), on the library and the commands.
- **Symptom.** `put tree --include 'tree/settings/*.env' --include '!tree/settings/production.env'` published `production.env`.
- **Cause.** The conversion from a path to a pattern took the `!` for part of the path.
- **Fix.** `--include` removes the `!` before the conversion and prepends it to each result. A negated `--exclude` stays relative to the tree, because a second reading of it could publish more.
- **Cost.** None.
- **Test.** `TestNegatedIncludeCanBeAPath`.
