# F3: Damaged replicas of a taken-down chunk were never rewritten

- **Found by** an independent tester (a model), on storage.
- **Symptom.** With one bad block in each of the 5 replicas, none was rewritten and no copy could be made.
- **Cause.** The rewrite read through the `GET` that a takedown or a denylist rejects.
- **Fix.** The `GET` carries a signed rewrite request. The receiver surveys the chunk, and serves damaged holders while a repair is due. Exempting every known co-holder was rejected: anyone can sign a receipt and become one. Two twins: `FORWARD` sent a withheld chunk to any target that the caller named, and is now refused; and the authorization of a withheld chunk of one block could not be fetched, so the rejection now carries it.
- **Cost.** New keys in `GET` (14) and `REJECT` (7). Older holders still withhold. A rewrite starts about a second later. A modified node that poses as a damaged holder gets the bytes while a repair is due ([F160](F160-false-damaged-holder.md)). A damaged replica beside 5 intact ones stays damaged until then.
- **Tests.** `TestDamagedReplicasOfABlockedChunkAreRewritten`, `TestTruncatedReplicaOfAWithheldChunkIsRewrittenBehindNAT`, `TestFalseHolderGetsNoWithheldBlock`, `TestAuthorizationOfAWithheldChunkIsServed`.
