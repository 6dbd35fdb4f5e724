# F32: `put --exclude PATH` published PATH behind a symbolic link

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** In a working directory that was entered through a link, `put .. --exclude ./private` published `private`.
- **Cause.** The tree and the path were compared as text.
- **Fix.** Both are resolved, and ancestors are compared by inode, for the receipt and peer directories too. Twins: the directories that the working directory contributed were read as globs, so `[1920]` did not match itself; and the flag parser replaced bytes that are not UTF-8, and split a name at a line break.
- **Cost.** None.
- **Tests.** `TestExcludedPathIsLeftOutUnderEverySpelling`, `TestExcludedNameKeepsItsBytes`.

F100, F101 and F106 were further reports of paths given as patterns, and of a home directory behind a bind mount. The fixes of F32 and F7 should cover them; their scripts were not rerun.
