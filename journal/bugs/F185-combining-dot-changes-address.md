# F185: a name with `i` and U+0307 had another address in each release

- **Found by** an independent tester (a model), on the fix of F148. It was never released.
- **Symptom.** f5e6ecf did not find a new name with that spelling, and started a second history. The printed name then resolved to a replaced CID.
- **Cause.** `foldLetters` dropped the dot, so the name was stored without it.
- **Fix.** That part is undone for `NAME`: the spelling is stored as typed, and is a name of its own. As in f5e6ecf, `İ` is written as `i`. Its fallback to the dotted spelling was restored too, and removed again for F192. Publishers still drop the dot, as a certificate need not be in NFC.
- **Cost.** The dotted spelling no longer shares its editions with `İ` and `i`.
- **Open, with proof.** That, and two cases that f5e6ecf has too: `s` misses the editions under `ſ` once f5e6ecf has written one, and `i` misses a certificate with `İ` in NFD. f5e6ecf writes such an entry only at the address of its spelling. A reader of the ASCII spelling would have to look under 2^k addresses for k letters `i` and `s`.
- **Tests.** `TestCombiningDotKeepsTheAddressOfTheSecondRelease`. `TestRareEncodingsShareTheHistoryOfTheirName` is expected to fail, and takes over the dotted spelling from `TestSpellingsOfANameShareOneHistory`. `TestEqualNamesShareTheirFoldAndStoredAddress` requires three such pairs to differ as names, and to be equal as publishers.

**Closed** by [storing the entries on the voters](../catalog.md): `TestSpellingsOfANameShareOneHistory`.
