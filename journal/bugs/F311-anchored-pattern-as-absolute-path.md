# F311: `--exclude '/data/**'` with a negation almost emptied a tree below `/data`

- **Found by** an independent tester (a model), on the fix of F293.
- **Symptom.** With `--exclude '!README.md'`, `put` published only that file and exited 0.
- **Cause.** Every anchored pattern was also an absolute path, and was refused only if no entry remained.
- **Fix.** If the tree has the pattern's components before its first `/*`, or the pattern is `/NAME/**` and `/NAME` is not the tree, it exits 2 once the absolute path matches a further entry. A longer `/PARENT/**` that the tree lacks remains a path, as F293 requires.
- **Cost.** Such a pattern has to move to `.lumenignore`, or become relative. The check lists the tree once more.
- **Test.** `TestAnchoredPatternThatIsAlsoAnAbsolutePathIsRefused`.
