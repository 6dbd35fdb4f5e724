# F175: A repair in a terminal skipped the partition check

- **Found by:** An independent tester (a model), on the operator's tools.
- **Showed:** 5 upgraded nodes of 70 were repaired without a question, and denied 28 of 60 saved files.
- **Cause:** A terminal counted as a confirmation, but asked only about voters that did not answer.
- **Fix:** The plan has `MayBePartitioned`, and a terminal asks if it is set.
- **Cost:** None.
- **Test:** TestRepairWarnsOfAPartitionWithoutUnresponsiveVoters, TestUpgradeRepairNeedsMostRecordedHolders.
