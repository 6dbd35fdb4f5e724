# F64: A full disk made a repair stop uploads

- **Found by:** An independent tester (a model), on names and voters.
- **Showed:** The repair failed after it had emptied the lists.
- **Cause:** The voter passed the census, which needs no sync, and failed the unanimous write.
- **Fix:** Seats go only to nodes that pass a durable probe. If one fails later, the repair writes a list without it.
- **Cost:** A write of each list for each probe.
- **Test:** TestRepairOmitsAVoterWhoseDiskFills.
