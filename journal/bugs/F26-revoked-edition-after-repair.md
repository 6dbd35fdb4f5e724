# F26: A revoked key's valid name was not found after a repair

- **Found by:** An independent tester (a model), on names and voters.
- **Showed:** All voters had lost their journals.
- **Cause:** An entry without acceptance marks was taken to follow the revocation.
- **Fix:** A repair that cannot show that it has all marks of names leaves a permanent flag. With it, such an entry makes its name time out. Between the loss of all journals and the repair there is no flag yet.
- **Cost:** In such a shard, and after the repair of an upgrade, an injected entry makes its name time out until a cutoff or a new edition.
- **Test:** TestRevokedEditionIsNotDeniedAfterItsMarksAreLost.
