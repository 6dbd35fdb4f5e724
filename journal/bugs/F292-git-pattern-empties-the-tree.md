# F292: `--exclude '[Bb]uild/**'` emptied the tree `build/site`

- **Found by** an independent tester (a model), on the fix of F234.
- **Symptom.** `put` published an empty edition and exited 0. So did `{build,dist}/**` and `build/**/*`.
- **Cause.** Only a literal parent with `/**` kept its meaning in Git.
- **Fix.** In a relative exclusion without `./` or `../`, a `**` that only stars follow never matches the tree's name. Any other pattern whose path reading covers the tree and leaves no entry is refused.
- **Cost.** `put tree --exclude 'tree/*'` exits 2 instead of saving an empty directory.
- **Tests.** `TestGitPatternsDoNotMatchTheTreePath`, `TestPathPatternCanCoverTheWholeTree`.
