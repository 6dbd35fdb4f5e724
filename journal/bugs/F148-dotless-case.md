# F148: the upper and lower case of a name with `ı` had separate histories

- **Found by** an independent tester (a model), on storage and names.
- **Symptom.** `YAZILAR` kept resolving to its old CID after `yazılar` was published, and an unpublished `sınır` gave the content of `sinir`.
- **Cause.** The fix of F130 made `ı` a letter of its own, and dropped that pair from the test. Readers still fell back from `ı` to `i`.
- **Failed attempt.** `I` stood for either letter, and readers and writers looked under both. That is not transitive, and caused F159 and F161 to F163. It was removed before any release.
- **Proof that no fix exists.** Spellings that share a history form an equivalence relation. Ignoring case requires `KIR` = `kir`, and Turkish requires `KIR` = `kır`, so `kir` = `kır`. Those are different words, which f5e6ecf stores at different addresses: joining them lets one replace the other's content (F130). It stores `KIR` and `kir` at one address, so the pair to give up is `KIR` = `kır`.
- **Rule.** `foldLetters` alone defines the equality of names (see also F185): `I` and `İ` are `i`, and `ı` is its own letter. Unicode's full case folding does not fit the stored names, as it joins `ß` with `ss` and separates `İ` from `i`.
- **Open.** The Turkish upper or title case of a name with `ı` is another name. A search finds both.
- **Cost.** f5e6ecf fell back from an unpublished `ırmak` to `Irmak` or `irmak`. That is now not-found. Each stored name resolves as it was published.
- **Tests.** `TestEachSpellingBelongsToOneName`, `TestEqualNamesShareTheirFoldAndStoredAddress`. `TestTurkishUpperCaseFindsItsLowerCase` is expected to fail.

**Closed** as a [stated limit](../../docs/catalog.md#names-and-editions): no case rule serves both English and Turkish.
