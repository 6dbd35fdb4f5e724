# F159: a name with `ı` went back an edition when the name with `i` was published

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** After `sınır`, `SINIR` and `sinir`, the first resolved to its superseded edition.
- **Cause.** The fix of F148 ignored a whole encoding if its current entry had the other letter.
- **Fix.** It takes that encoding's last entry that fits the name.
- **Cost.** One more page where both names exist. If only that earlier entry is unavailable, no mark shows it, and the name can still go back; that was not tested.
- **Tests.** `TestNameKeepsTheEditionOfItsUpperCaseAfterAnotherNameFollows`.
