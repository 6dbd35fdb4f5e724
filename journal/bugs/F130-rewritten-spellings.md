# F130: the fix of F22 rewrote names, and lost their histories

- **Found by** an independent tester (a model), on the core, and another on the operator's tools.
- **Symptom.** A new edition of `kayıtlar`, `5µm` or `χάρτες.pdf` was acknowledged under another address, and never resolved. Publications of the two releases forked one spelling. `sınır` replaced `sinir`. U+0131 U+0301 made `put` panic. None of this was released.
- **Cause.** The writer replaced the typed name before it looked for a history, and took `ı` for `i`.
- **Fix.** It looks under the typed spelling, and continues the first encoding with an edition, as the second release reads. Both forms of mu and a sigma before punctuation are common forms, so they are stored as typed.
- **Failed attempt.** Treating `ı` as unrelated to `I` forked Turkish names again; see F148.
- **Cost.** None.
- **Tests.** `TestEachReleaseContinuesTheSpellingOfTheOther`, `TestDotlessAndDottedIAreDifferentLetters`.
