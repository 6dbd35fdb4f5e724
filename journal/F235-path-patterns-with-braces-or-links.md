# F235: some path patterns match nothing

- **Found by** an independent tester (a model), on the fix of F231.
- **Symptom.** `put tree --exclude '{tree/1920/private,other}'` published that entry. So did `links/*/private` through a symbolic link, and a pattern after a byte order mark.
- **Cause.** The conversion of a path splits it at each separator, also inside braces, and resolves no link at or after a glob.
- **Fix.** The byte order mark is removed. **Open** for the others. Not attempted: expanding the braces first, and the glob against the disk.
- **Cost.** None.
- **Tests.** `TestPatternFlagsIgnoreSurroundingWhiteSpace`. `TestPathPatternCanHaveSeparatorsInBraces` is expected to fail.
