# F160: A node that poses as a damaged holder gets withheld bytes (narrowed, open)

- **Found by** a review (a model) of the fix of F3, and reproduced with a mock peer.
- **Symptom.** A peer with no byte of a taken-down chunk announced its own receipt, reported damage, and was served a block.
- **Cause.** Any node can sign a receipt and a rewrite request. Holders admitted it while a repair was due, and also whenever their own replica was damaged. A damaged replica beside 5 intact ones is never rewritten, so that case had no end.
- **Fix.** A damaged holder too admits rewrites only while a repair is due.
- **Open.** While one is due, the peer still gets the bytes. A holder whose file is truncated has the same state as that peer: a key pair, its own receipt and no block. No proof separates them, and a `STORE` to it sends the same bytes. By reading, and not reproduced, a relay can also make a repair seem due, by reporting damage for its holders.
- **Attempt.** With intact holders refusing all rewrites, the leak ended, but 4 truncated replicas stayed damaged and `TestTruncatedReplicaOfAWithheldChunkIsRewrittenBehindNAT` failed.
- **Cost.** Five nodes that falsely claim intact replicas can stop the rewrite of a withheld chunk, as they could already stop its repair.
- **Tests.** `TestFalseHolderGetsNoWithheldBlockFromAReplacedDamagedReplica`. `TestFalseHolderGetsNoWithheldBlockWhileARepairIsDue` is expected to fail.
- **Closed** as a limit that docs/takedown.md states.
