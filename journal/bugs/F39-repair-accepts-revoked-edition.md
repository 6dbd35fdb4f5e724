# F39: `network repair --all` validated an edition that was signed after its key's revocation

- **Found by** an independent tester (a model), on names. Another, on the operator's tools, showed the open part.
- **Symptom.** The key published to nodes of its own, and one of them joined. After the repair, the name resolved to that edition.
- **Cause.** A repair stores every position that an inventory lists, the acceptance marks of a holder's entries included.
- **Attempt.** Holders of this build list no acceptance marks for a revoked key, which ends the first script. F152 was a fault of that change.
- **Open.** The key's owner chooses the holder's build, and the second release still lists them. An inventory has bare 44-bit positions, so the repair cannot tell an acceptance mark from a chunk's. Dropping the positions of the revoked entries in the catalog misses an entry whose records appear later. A fix needs inventories of whole keys with their authorizations, which no released node supplies. A cutoff voids such an edition.
- **Rejected, by analysis.** Ignoring the second release's inventories in healthy shards would omit the unmarked uploads of the first release that only those nodes know, for which `--all` exists (K9).
- **Cost.** A repair of lost marks does not restore a revoked key's acceptance marks (F203).
- **Test.** `TestRepairIgnoresAListedAcceptanceMark` is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestReplacementKeyInheritsTheNameFromACompromisedKey`.
