# F293: `/PARENT/**` and `--include '!PARENT/**'` matched nothing

- **Found by** an independent tester (a model), on the fix of F234.
- **Symptom.** `put tree/1920 --exclude "$PWD/tree/**" --exclude '!*.txt'` published every file.
- **Cause.** The exception for Git's `build/**` also applied to explicit paths and negated inclusions.
- **Fix.** It applies to neither.
- **Cost.** For the tree `/data/site`, `/data/**` is now a path too. It is refused as in F292 if no entry remains.
- **Test.** `TestPathPatternCanCoverTheWholeTree`.
