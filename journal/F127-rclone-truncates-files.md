# F127: rclone kept a truncated file, or one of two editions

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** The documented `rclone copy --http-no-head` exited 0 with 9,424 of 90,000 bytes. `rclone sync` of a name exited 0 with a file whose halves were of two editions.
- **Cause.** Without a size, which the fix of F8 took from it, rclone takes a body that breaks within 100 KiB for a small file. It also resumes with `Range` and no `If-Range`, and the name was resolved again.
- **Fix.** rclone gets its status only once 100 KiB, or the whole body, are verified, and the manual adds `--streaming-upload-cutoff 0` for a broken connection. Its request for the rest of a file of a name gets 416.
- **Cost.** rclone starts an interrupted file of a name again. Without `--http-no-head`, it fetches a file of over 250 MB as closed ranges, which can still straddle an edition, and so can `curl -C -` on a name. The gateway cannot tell those from ordinary ranges.
- **Tests.** `TestRcloneGetsAnErrorStatusForAFailureInTheFirst100KiB`, `TestRcloneCannotResumeAFileOfAName`.
