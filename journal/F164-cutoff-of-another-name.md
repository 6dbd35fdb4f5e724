# F164: a cutoff for `kir` voided `kır`

- **Found by** an independent tester (a model), on clients, and another on the operator's tools.
- **Symptom.** After `revoke --last-valid kir=0`, the owner's `kır` was not-found.
- **Cause.** A cutoff hashes its name after upper-casing, which merges both letters.
- **Fix.** The element stays, so that f5e6ecf still voids the thief's editions. `revoke` adds a scope element, which restricts it to the exact name.
- **Cost.** A name with `i` or `ı` takes 2 of a list's 120 cutoffs.
- **Open.** A cutoff without a scope has the same bytes for both names, so it has to void both; `catalog add` restores the owner's. Readers of f5e6ecf ignore scopes. If an unscoped and a scoped cutoff for the two names have the same key and edition, and come from diverging network files or in the reverse order, only the scoped name is void until `revoke` is repeated for the other with the file that has the scope.
- **Why readers cannot fix the second case.** Nodes merge and compare revocations as sets of elements. A scoped cutoff of `kir` includes the bytes of an unscoped one of `kır`, so adding the latter leaves the set and its digest equal. The only answer for `kır` that fits both histories is a timeout, which would follow every scoped cutoff. Omitting the shared element would let f5e6ecf resolve void editions. Not attempted: a refusal in `announce` of a scope for a cutoff that the network has without one. It would cover only that order.
- **Tests.** `TestCutoffVoidsOnlyItsOwnName`, `TestCutoffOfTheSecondReleaseKeepsVoidingItsName`. `TestCutoffOfTheSecondReleaseVoidsNoOtherName` is expected to fail.
