# F234: `**/NAME/**` matched the tree's own path

- **Found by** an independent tester (a model), on the fix of F231.
- **Symptom.** `put build/site --exclude '**/build/**'` saved an empty tree, and exited 0.
- **Cause.** The fix of F231 read every glob as a path from the working directory too.
- **Fix.** A pattern that starts with `*` has no such reading, nor has a literal parent with `/**`. Dropping every reading that covers the whole tree made `tree/*/**` match nothing, as another tester showed.
- **Cost.** `put tree --exclude '*/private'` keeps `tree/private`, as Git does.
- **Tests.** `TestGitPatternsDoNotMatchTheTreePath`, `TestPathGlobCanMatchTheTreePath`.
