# F235: some path patterns match nothing

- **Found by** an independent tester (a model), on the fix of F231.
- **Symptom.** `put tree --exclude '{tree/1920/private,other}'` published that entry. So did `links/*/private` through a symbolic link, and a pattern after a byte order mark.
- **Cause.** The conversion of a path splits it at each separator, also inside braces, and resolves no link at or after a glob.
- **Fix.** The byte order mark is removed. Braces are expanded before the conversion. A path glob is matched against the disk, and each symbolic link that leads into the tree gives a pattern with the remaining components. A glob without a separator, such as `.*`, keeps only its meaning in Git. `/proc` is not listed, and `**` does not walk a link's target outside the tree.
- **Cost.** `put` lists the directories that a path glob covers, which for `~/**/x` is the home directory. A glob that matches a link now excludes entries below its target. More than 4,096 combinations of alternatives exit 2.
- **Tests.** `TestPatternFlagsIgnoreSurroundingWhiteSpace`, `TestPathPatternCanHaveSeparatorsInBraces`, `TestPathGlobFollowsSymbolicLinks`.
