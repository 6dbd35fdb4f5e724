# F156: An upgrade from f5e6ecf with 4 voters down stops names

- **Found by:** An independent tester (a model), on the fixes of the voters.
- **Showed:** 16 of 20 voters were upgraded one by one, and names timed out until the other 4 returned.
- **Cause:** A journal of f5e6ecf does not say whether its seat has merged, so the voter needs the full quorum (F122).
- **Fix:** Counting every open seat as merged would bring F122 back for a recruit that joined in a partition and was then upgraded. But F122 needs only that all but 4 voters know the seat, whether merged or not. A voter that was open before its start now uses the small quorum once that many have answered, itself included. **Open if too few others are merged:** 10, or all but 4 in a list of up to 14. A client of f5e6ecf may have written a mark only to the rest, and the journals of f5e6ecf do not show that they have merged. A restart on f5e6ecf has the same effect. A confirmed repair ends the timeouts.
- **Cost:** None.
- **Test:** TestNamesWorkAfterAnUpgradeWhileVotersAreDown, the script `restarts_after_joins_on_both_sides`, the mutation `derived_known_seat`; expected failure: TestNamesWorkAfterASimultaneousUpgradeWhileVotersAreDown.
