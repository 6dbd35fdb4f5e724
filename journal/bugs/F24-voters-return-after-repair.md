# F24: Returning voters kept a replaced list

- **Found by:** An independent tester (a model), on names and voters.
- **Showed:** They denied the latest edition.
- **Cause:** A node with healthy voters ignored the lists of all other peers.
- **Fix:** A signed higher epoch of the shard is adopted from any peer that the node chose, and suspends the node if a stranger sends it. A starting voter also asks nodes without a seat. They can deny until that first contact. An epoch that f5e6ecf chose, or whose key is revoked, does not count as such proof.
- **Cost:** One more call while a voter catches up.
- **Test:** TestReturningVotersAdoptTheListOfARepair.
