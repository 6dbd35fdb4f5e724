# F144: a capped or slow reader timed out on the takedowns

- **Found by** an independent tester (a model), on storage.
- **Symptom.** With 1 MB of takedowns and `--download-rate 32kB/s`, `cat` of another file exited 4 after 30 s.
- **Cause.** The fix of F44 bounded the wait for the set by `--timeout`, whatever its progress.
- **Fix.** Arriving statements, and a wait for the download cap between pages, restart that timeout, also through the local node.
- **Cost.** A first read can wait for minutes on a slow link.
- **Tests.** `TestReaderWaitsForTakedownsWhileTheyArrive`, `TestReaderTimesOutOnceTakedownsStopArriving`. The test of F44 now expects the first read to succeed.
