# F105: tar accepted a truncated stream

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `curl ...?download` piped into `tar -x` exited 0 with files missing.
- **Cause.** tar takes a stream that ends between two members for complete. The gateway's writes ended there, and so did the stream if a page was unavailable or the gateway was stopped.
- **Fix.** A failed fetch between members is followed by an invalid header. Writes end inside the data of a member, unless 64 entries in a row have none, so a gateway that is stopped during a fetch leaves a stream that tar rejects.
- **Cost.** None.
- **No fix exists** for a connection that breaks inside a write: the client then has any prefix of a valid archive, and tar accepts those that end at a header. curl fails in each case, and the manual says to check that.
- **Tests.** `TestOnlyTheLastWriteOfAnArchiveEndsBetweenMembers`, `TestArchiveWithAnUnavailablePageIsInvalid`.
