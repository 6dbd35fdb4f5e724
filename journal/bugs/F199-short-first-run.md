# F199: A short first run remembered no peers

- **Found by:** An independent tester (a model), on the operator's tools, as a lead. A test confirmed it.
- **Showed:** A node that stopped within about 5 s of its first join had no `peers.bin`, so its next start needed a bootstrap peer.
- **Cause:** A storage node wrote the file only at its periodic checks.
- **Fix:** A node that has neither loaded nor written the file writes it at its stop. A crash in those seconds still leaves none.
- **Cost:** One write at such a stop.
- **Test:** TestStorageNodeRemembersPeersAfterAShortFirstRun.
