# F204: a denylist line of `izmir` blocked the name with `i` and U+0307

- **Found by** an independent tester (a model), on the operator's tools.
- **Symptom.** A gateway answered 451 for a name that was not on its denylist.
- **Cause.** `normalizeReference` folded `NAME` as a publisher, which drops the dot.
- **Fix.** It uses the equality of names.
- **Cost.** None.
- **Test.** `TestNameInADenylistCoversOnlyItsOwnSpellings`.
