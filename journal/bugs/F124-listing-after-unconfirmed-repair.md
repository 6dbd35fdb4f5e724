# F124: A listing omitted entries after an unconfirmed repair

- **Found by:** An independent tester (a model), on the operator's tools, and one on the core.
- **Showed:** With 7 of 20 voters cut off, `catalog` exited 0 with 2 of 10 entries.
- **Cause:** The repair dropped the 7 from the list, so the listing no longer missed them.
- **Fix:** Such a repair keeps the list (F123).
- **Cost:** As for F123.
- **Test:** TestListingStaysIncompleteAfterAnUnconfirmedRepair.
