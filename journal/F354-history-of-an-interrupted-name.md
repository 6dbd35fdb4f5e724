# F354: one interrupted publication makes a long-lived name time out on slow links (open)

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 450 editions and a link of 128 kbit/s, `resolve` and `put --name` exited 4. The second release did not.
- **Cause.** If the highest entry has no acceptance marks, the whole history is read, within one timeout despite progress.
- **Fix.** **Open,** and not attempted. That read prevents wrong answers, so it stays. A timeout for each page and each read of marks would probably end the bug.
- **Cost.** None: nothing changed.
- **Tests.** None.
