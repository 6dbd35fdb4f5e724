# F215: `check --repair` needed a key if the parity metadata was damaged

- **Found by** the developers (models), as a lead, and shown by its test.
- **Symptom.** It reconstructed a lost chunk, and the save was refused.
- **Cause.** The chunk's authorization came only from a read of the whole metadata, which one damaged block hash failed.
- **Fix.** It reads only the blocks with the authorizations, and otherwise asks the chunk's provider tables. If its holders have withdrawn those records too, no copy of the authorization exists, and a key is required.
- **Cost.** One lookup for each such chunk.
- **Tests.** `TestKeylessRepairNeedsNoBlockHashesOfTheParityMetadata`, `TestKeylessRepairUsesTheAuthorizationOfTheProviderRecords`.
