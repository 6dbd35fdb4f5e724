# F317: a takedown hid a second-release holder's denylist from `check`

- **Found by** an independent tester (a model), on mixed releases and denylists.
- **Symptom.** One file of a pack was taken down, and the holders denied another. `check` exited 0, and `cat` exited 4.
- **Cause.** The transfer skipped any rejected block if a takedown named any part of the chunk.
- **Fix.** It skips only blocks that are taken down. Any other rejection makes the holder unreachable, after the checker has pulled the holder's statements, which may have a second takedown.
- **Cost.** One ping for each rejected range whose first block no known takedown covers.
- **Tests.** `TestTakedownDoesNotHideTheDenylistOfAnEarlierRelease`, `TestCheckLearnsASecondTakedownOfAChunk`.
