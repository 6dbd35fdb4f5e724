# F2: A takedown removed other files' parity, and check called an unreadable file readable

- **Found by:** an independent tester (a model), on review.
- **Cause:** A withheld member is an erasure to the decoder, but counted as available.
- **Fix:** check counts withheld members; takedown and check --repair save new groups without them.
- **Cost:** A takedown downloads the affected groups, stores more parity and is delayed by up to 10 s. A tree outside its preview stays weaker until check --repair. Each replacement adds 2 lists, of which readers try a bounded number. F125, F126 and F135 complete this fix.
- **Test:** TestTakedownKeepsTheParityOfOtherFiles, TestMarginCountsMembersThatAnotherEditionsTakedownWithholds.
