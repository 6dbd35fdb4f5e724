# Missing and false marks in a repair's inventory

- **Found by:** A review of the code (a model), as three leads; each was then reproduced in a test.
- **Showed:** A repair restored no marks for a name whose holders were all behind NAT. It wrote marks for records that a peer without a key had made up. And an entry that a writer of f5e6ecf had abandoned could override a later publication.
- **Cause:** The inventory covered only the entries that a reachable node stored, took every record, and gave acceptance marks to every entry. Such a writer also reserves no edition, so a second abandoned entry can have a higher one.
- **Fix:** Where marks of names may be lost, each table fetches its entries. Elsewhere the inventory has no acceptance marks. A record without an authorization needs 5 holders, except after an upgrade. An unaccepted, unreserved edition above a forked one makes its name time out. If the abandoned sibling is lost too, it looks like a later publication that took effect.
- **Cost:** A repair after an upgrade or a loss makes each table fetch its entries, for up to 30 s for each page.
- **Test:** TestNetworkRepairRestoresTheMarksOfEntriesBehindNAT, TestRepairWritesNoMarkForAMadeUpRecord, TestNetworkRepairDoesNotAcceptAnAbandonedEntry, TestAbandonedEditionsDoNotOverrideALaterPublication.
