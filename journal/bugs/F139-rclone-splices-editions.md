# F139: rclone joined two editions in one file

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `rclone sync` of a name exited 0 with a file whose halves were of two editions.
- **Cause.** rclone resumes with `Range` and no `If-Range`, and the name was resolved again.
- **Fix.** Its request for the rest of a file of a name gets 416. Its other partial ranges, and the resumptions of curl and wget, get 428 unless all editions have the same file at that path. rclone gets no size for such a file of 250 MiB or more, so it does not split it.
- **Rejected.** A redirect to the CID, which each request would follow anew. Remembering what each client was sent, which a restart loses and a proxy confuses.
- **Cost.** rclone starts an interrupted file of a name again. Each such range lists the name's editions. A file that has ever changed, or shares a chunk with one that has, cannot be resumed by name, nor read in parts by `rclone mount` or with a lower `--multi-thread-cutoff`. Without a size, rclone needs the manual's `--streaming-upload-cutoff 0` to detect a connection that breaks in the first 100 KiB (F127).
- **Still open** for the closed ranges of other programs, such as fsspec. The second of two is the same request as a new reader's, which has to get the latest edition.
- **Tests.** `TestRcloneCannotResumeAFileOfAName`, `TestDownloadToolsGetRangesOfANameOnlyForAnUnchangedFile`; in clienttest, `TestResumedDownloadOfANameIsOfOneEdition` and `TestRcloneGetsNoSizeForALargeFileThatChanged`. `TestOrdinaryRangesOfANameAreOfOneEdition` is expected to fail.
- **Closed** by [one rule for every client](../name-ranges.md).
