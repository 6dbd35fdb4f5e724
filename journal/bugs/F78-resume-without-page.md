# F78: `get --keep-going` could not resume without a directory manifest

- **Found by** an independent tester (a model), on the commands.
- **Symptom.** Each repetition exited 4 with no output.
- **Cause.** Pruning the partial output failed on an entry of a lost page.
- **Fix.** It removes such a file, keeps such a directory while other pages list something in it, and waits for each page once. A twin: `CID/PATH` failed if an ancestor was in a lost page. It now goes on, since only a directory has entries.
- **Cost.** Such a path waits for the timeout of each unavailable page.
- **Tests.** `TestKeepGoingResumesWithoutThePageOfItsDirectories`.
