# F156: An upgrade from f5e6ecf with 4 voters down stops names

- **Found by:** An independent tester (a model), on the fixes of the voters.
- **Showed:** 16 of 20 voters were upgraded one by one, and names timed out until the other 4 returned.
- **Cause:** A journal of f5e6ecf does not say whether its seat has merged, so the voter needs the full quorum (F122).
- **Fix:** **Open.** Counting every open seat as merged would bring F122 back for a recruit that joined in a partition and was then upgraded. The first upgraded voter reports that it has not caught up, and a confirmed repair ends the timeouts.
- **Test:** Expected failure: TestNamesWorkAfterAnUpgradeWhileVotersAreDown.
