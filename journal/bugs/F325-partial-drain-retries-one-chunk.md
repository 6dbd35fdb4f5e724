# F325: one refused chunk stopped `drain --keep`

- **Found by** an independent tester (a model), on the latest fixes.
- **Symptom.** It exited 5 although 11 of 12 other chunks could have left.
- **Cause.** Each pass admitted only the lowest keys that covered the excess. The fix of F315 made a lasting refusal more likely.
- **Fix.** A pass waits for its pending handoffs, and continues after those that fail.
- **Cost.** None.
- **Tests.** `TestPartialDrainPassesAChunkThatNoOtherNodeTakes`.
