# F159: a name with `ı` went back an edition when the name with `i` was published

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** After `sınır`, `SINIR` and `sinir`, the first resolved to its superseded edition.
- **Cause.** The fix of F148 ignored a whole encoding if its current entry had the other letter.
- **Failed attempt.** Taking that encoding's last entry that fits the name caused F163.
- **Fix.** `SINIR` is only `sinir`, so no publication of either changes `sınır`. See F148.
- **Cost.** That of F148.
- **Test.** `TestEachSpellingBelongsToOneName`.
