# F167: `catalog add` named a refused upload after `network repair --all`

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** It exited 0 for a chunk with 4 holders.
- **Cause.** It took a mark as proof of 5 receipts, but a repair marks every stored chunk.
- **Fix.** Every chunk needs 5 recorded holders, which may be offline.
- **Cost.** `catalog add` checks every chunk. Saved content with a withdrawn receipt is refused until it is repaired.
- **Tests.** `TestAddToCatalogRefusesARefusedUploadThatARepairHasMarked`.
