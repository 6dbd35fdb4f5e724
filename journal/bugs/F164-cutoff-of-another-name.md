# F164: a cutoff for `kir` voided `kır`

- **Found by** an independent tester (a model), on clients, and another on the operator's tools.
- **Symptom.** After `revoke --last-valid kir=0`, the owner's `kır` was not-found.
- **Cause.** A cutoff hashes its name after upper-casing, which merges both letters.
- **Fix.** The element stays, so that f5e6ecf still voids the thief's editions. `revoke` adds a scope element, which restricts it to the exact name.
- **Cost.** A name with `i` or `ı` takes 2 of a list's 120 cutoffs.
- **Second half.** A scoped cutoff of `kir` includes the bytes of an unscoped one of `kır`. Readers applied scopes to the union of all lists, so the scope restricted both, and the thief's `kır` resolved again.
- **Its fix.** A scope counts only within its own signed list. A list with a cutoff and no scope implies a wildcard scope, which keeps that list in the set, and enters the digest if another list has a scope. `Revoke` treats the file and its arguments as two lists. f5e6ecf changes only the serial when it repeats a cutoff, so a list with scopes has a multiple of 65,536, and scopes under any other serial do not count. Nodes of f5e6ecf discard the smaller list, so `announce` reads their lists before it sends one.
- **Its cost.** A scope is now derived from its cutoff; the earlier, unreleased form is ignored. A `revoke` of an earlier release cancels all scopes of its file. `announce` has one more round if the list has cutoffs. After a conflict, digests differ from those of f5e6ecf, which causes an exchange per ping or catalog page until the `revoke` that `announce` prints is run.
- **No upgraded node.** Nodes of f5e6ecf discarded the list without the scope, so a repeated `announce` exited 0, and so did a later one of f5e6ecf. `announce` now sends a restricting scope only if a node of this release answers. The cost is that such a list, with its keys, waits for an upgraded node or for the `revoke` that the error prints.
- **Open: a cutoff without a scope voids both names.** For `kir=0` and for `kır=0`, f5e6ecf signs the same bytes, so no node can tell the two histories apart. Each name is the thief's in one of them, and must not resolve. A timeout for both is possible, but would stop every name with an `i` that has such a cutoff, so it was not implemented; `catalog add` restores the owner's name. The released `lumen.NewCutoff` returns one element, which has to be those bytes for readers of f5e6ecf to apply it.
- **Open: an earlier release signs the file.** Its `Revoke` of another key gives the same bytes with and without a repeated cutoff for `kır`. The scopes must not count in the first history, and so cannot in the second.
- **Open: no upgraded node receives the list without the scope.** If f5e6ecf announces second and reaches only its own nodes, only released programs see its list. They also discard it if a node or reader with the new network file gives them the scoped list before any node is upgraded. Afterwards they have the state of a network in which it was never announced.
- **Also open: a local node of f5e6ecf.** Found by an independent tester (a model), on departures, with 7 of 8 nodes upgraded. After a scoped `kir=0`, f5e6ecf announced `kır=0` from an older file through its local node and exited 0, but `kır` resolved to the void edition. That node already had every element under a higher serial, so it discarded the list and no current code received it. Announcing that file with this release voids the edition.
- **Why the fix stays.** This case also failed before the fix of the second half. Without scopes, every cutoff voids the owner's other name, with one release alone. A scoped cutoff with other bytes would avoid the conflict, but readers of f5e6ecf would then resolve the thief's editions of every name with an `i`. Neither change was implemented.
- **Tests.** `TestCutoffVoidsOnlyItsOwnName`, `TestCutoffOfTheSecondReleaseKeepsVoidingItsName`, `TestScopeDoesNotRestrictACutoffOfAnotherRevocation`, `TestScopeHasNoEffectAfterAnEarlierReleaseSignedItsList`, `TestAnnouncementReportsAScopeConflictThatTheSecondReleaseDiscards`, `TestAnnouncementWithoutAnUpgradedNodeNeedsWildcardScopes`. `TestCutoffOfTheSecondReleaseVoidsNoOtherName` and `TestScopeDoesNotRestrictACutoffAnnouncedThroughTheSecondRelease` are expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestCutoffVoidsExactlyOneName`. Existing cutoffs keep their meaning.
