# F231: a path pattern with a glob at or above the tree's name matched nothing

- **Found by** an independent tester (a model), on uploads.
- **Symptom.** `put tree/1920 --exclude 'tree/*/private'` published `private`.
- **Cause.** The leading components were compared literally with the tree's path.
- **Fix.** They are matched as a glob against that path, before and after symbolic links are resolved, and each possible remainder becomes a pattern. This applies to exclusions and negated inclusions. A glob is not expanded through other symbolic links outside the tree.
- **Cost.** An ambiguous pattern has both meanings, except as in F234.
- **Test.** `TestPathGlobCanMatchTheTreePath`.
