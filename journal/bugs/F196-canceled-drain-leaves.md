# F196: A voter left after its drain was canceled

- **Found by:** A review of the code (a model).
- **Showed:** A drain waited for the voter's merge, and was canceled. The merge followed within 10 s, and the voter closed its seat.
- **Cause:** A leave checked the node's role only before that wait.
- **Fix:** It checks the role again afterwards. A handoff that has begun still ends, and the node can be recruited again.
- **Cost:** None.
- **Test:** TestDrainThatIsCanceledBeforeTheMergeKeepsItsSeat.
