# F38: A revoked key kept its names in an open network

- **Found by:** An independent tester (a model), on names and voters.
- **Showed:** It published an edition, and repaired the network.
- **Cause:** Marks were not checked, and repairs used an authorizer without the live revocations.
- **Fix:** One authorizer checks both. Marks need no key in an open network, so a modified client can still write them; a cutoff voids its entries.
- **Cost:** A revoked key can no longer upload to an open network.
- **Test:** TestRevokedKeyNeitherPublishesNorRepairsInAnOpenNetwork.
