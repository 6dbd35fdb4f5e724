# A repair omitted first-release records with under 5 holders

- **Found by:** A lead, which a developer (a model) reproduced on whole nodes in one process.
- **Showed:** `network repair --all` wrote no mark for a record without an authorization that had 4 offline holders. Neither did a repair after the loss of 5 voters. Such a key is denied once readers cannot reach its records.
- **Cause:** With complete lists, the repair took such a record to be made up.
- **Fix:** It does so only if the lists have the founding epoch, no mark may be lost, and no first-release node answers. K9 covers the rest.
- **Cost:** In other networks, a stranger's made-up record gets a mark in a repair, so its key times out.
- **Test:** TestRepairMarksAFirstReleaseRecordWithFewHolders.
