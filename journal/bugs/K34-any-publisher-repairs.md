# K34: Any publisher could stop the network

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** An interrupted `repair --all` stopped uploads, and no repair could exceed epoch 2^64 - 1.
- **Cause:** Healthy lists were emptied, and epochs had no limit.
- **Fix:** A healthy shard keeps its list. Empty lists do not spread. Epochs have a limit that each revocation raises, and a repair replaces a stored list above it. A publisher with a modified program can still replace lists until it is revoked, which the README lists with K35.
- **Cost:** A node of f5e6ecf that has stored an epoch above the limit votes again only after an upgrade.
- **Test:** TestRepairRecoversFromAnyStoredEpoch, TestInterruptedRepairKeepsMarksAndWrites. TestRevocationLetsARepairExceedTheHighestEpoch covers the rise of the limit.
