# F136: a negation with `[[]` published ignored files

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `*.pdf` with `![[]public]*` published `passport.pdf`. The fix of F33 had caused this, and was not released. `!./a`, `!d//a` and `!d[/]a` applied too, unlike in Git.
- **Cause.** The conversion for doublestar took `[]` inside a class for the start of one, and cleaned the paths of negations.
- **Fix.** One expression finds each whole class before it is rewritten. Negations that could match more than in Git are dropped: a second tester found classes that hold `/`, and unclosed ones.
- **Cost.** A negated path with a class that spans `/`, such as `[+-9]`, publishes nothing.
- **Tests.** `TestPatternsSelectTheExpectedFiles`; `TestIgnoreFilesAgreeWithGit` has three more globs.
