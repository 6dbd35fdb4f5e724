# F139: rclone joined two editions in one file

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `rclone sync` of a name exited 0 with a file whose halves were of two editions.
- **Cause.** rclone resumes with `Range` and no `If-Range`, and the name was resolved again.
- **Fix.** Its request for the rest of a file of a name gets 416.
- **Cost.** rclone starts an interrupted file of a name again. Without `--http-no-head`, it fetches a file of over 250 MB as closed ranges, which can still straddle an edition, and so can `curl -C -` on a name. The gateway cannot tell those from ordinary ranges, and the manual has neither command.
- **Tests.** `TestRcloneCannotResumeAFileOfAName`. `TestRclonesParallelRangesAreOfOneEdition` is expected to fail.
