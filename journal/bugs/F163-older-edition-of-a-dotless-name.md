# F163: a name with `ı` resolved to an older edition while holders were down

- **Found by** an independent tester (a model), on clients.
- **Symptom.** After `KIR` twice and then `kir`, `kır` gave edition 2, and edition 1 once the holders of 2 had stopped.
- **Cause.** The fix of F159 selected a part of an address's history, while marks describe only the whole.
- **Fix.** Each address belongs to one name (F148), so `kır` does not read the entries of `KIR`.
- **Cost.** That of F148.
- **Test.** `TestEachSpellingBelongsToOneName`.
