# F10: check --repair could not restore a revoked publisher's chunk from parity

- **Found by:** an independent tester (a model), on commands.
- **Cause:** Receivers required a live holder, and the client chose the key by its own network file.
- **Fix:** After a refusal it tries the caller's key, then a repair that the mark justifies.
- **Cost:** A new control method, restore.
- **Test:** TestChunkOfARevokedPublisherIsRestoredFromParity.
