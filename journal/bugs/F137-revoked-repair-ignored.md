# F137: Returning voters ignored a revoked key's repair

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** They kept their old list, and denied a later upload in a partition.
- **Cause:** An epoch of a revoked key, or of f5e6ecf, is no proof of a repair, so one peer cannot impose it.
- **Fix:** A node that sees one asks further random peers, and adopts it once 5 have answered with it.
- **Cost:** Up to 5 more calls for each such peer. A revoked key with 5 nodes can impose a list.
- **Test:** TestReturningVotersAdoptTheListOfARepair.
