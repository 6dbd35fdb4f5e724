# F310: `--exclude 'node_modules/**/*'` left out the targets of links in that directory

- **Found by** an independent tester (a model), on the fix of F235.
- **Symptom.** With `node_modules/ui -> ../packages/ui`, `put` omitted the files of `packages/ui` and exited 0.
- **Cause.** A path glob followed a link in the tree that only `*` or `**` had matched. Git follows none.
- **Fix.** If only stars remain, such a link is not followed. Any other pattern exits 2 if it matches an entry only through such a link: ignoring the link would publish what `links/*/private` names. A negated inclusion still follows every link.
- **Cost.** `node_modules/**/*.md` is refused in such a tree, even if another pattern excludes the entry, and belongs in `.lumenignore`. The check lists the tree once more. `links/*/*` no longer excludes the targets of links in the tree.
- **Test.** `TestWildcardDoesNotExcludeLinkTargetsInTheTree`.
