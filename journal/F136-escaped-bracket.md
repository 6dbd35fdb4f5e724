# F136: a negation with `[[]` published ignored files

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `*.pdf` with `![[]public]*` published `passport.pdf`. The fix of F33 had caused this, and was not released. `!./a`, `!d//a` and `!d[/]a` applied too, unlike in Git.
- **Cause.** The conversion for doublestar took `[]` inside a class for the start of one, and cleaned the paths of negations.
- **Fix.** One expression finds each whole class before it is rewritten. Negations that Git never matches are dropped.
- **Cost.** None.
- **Tests.** `TestPatternsSelectTheExpectedFiles`; `TestIgnoreFilesAgreeWithGit` has three more globs.
