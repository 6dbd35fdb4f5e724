# F148: the upper and lower case of a name with `ı` had separate histories

- **Found by** an independent tester (a model), on storage and names.
- **Symptom.** `YAZILAR` kept resolving to its old CID after `yazılar` was published, and an unpublished `sınır` gave the content of `sinir`.
- **Cause.** The fix of F130 made `ı` a letter of its own, and dropped that pair from the test. Readers still fell back from `ı` to `i`.
- **Fix.** Readers and writers also look under the spellings that exchange `ı` and `I`, and keep an entry found there unless it has `i` for `ı`. The pair is back in the test.
- **Cost.** An ASCII name with a capital `I` has up to 4 encodings for each part. With three or more capitals, only all `i` and all `ı` are tried, as each doubles the lookups. So `KITAPLIKLARI` does not find `kitaplıkları`, although the Turkish upper case `KİTAPLIKLARI` does; that part is open.
- **Tests.** `TestSpellingsOfANameShareOneHistory`, `TestDotlessAndDottedIAreDifferentLetters`. `TestManyCapitalsFindAMixedSpelling` is expected to fail.
