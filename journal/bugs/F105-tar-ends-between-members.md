# F105: tar accepted a truncated stream

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** `curl ...?download` piped into `tar -x` exited 0 with files missing.
- **Cause.** tar takes a stream that ends between two members for complete. The gateway's writes ended there, and so did the stream if a page was unavailable or the gateway was stopped.
- **Fix.** A failed fetch between members is followed by an invalid header. Writes end inside the data of a member, unless 64 entries in a row have none, so a gateway that is stopped during a fetch leaves a stream that tar rejects.
- **Cost.** None.
- **No fix exists** in the gateway for a connection that breaks inside a write. curl passes on any prefix of the body, and the pipeline's exit code is tar's. GNU tar takes the end of its input in place of a header for the end of the archive. So the prefix up to the second member is itself an accepted archive, unless the first member is an error. Compression would detect the break, but `tar -x` does not decompress a pipe. curl fails in each case, and the manual's command checks that.
- **Failed attempt.** A first member whose error tar defers, a symbolic link with an overlong target, which the last member replaces. tar then rejected a break between the files, but both GNU tar 1.34 and Python's `tarfile` also rejected the whole archive.
- **Tests.** `TestOnlyTheLastWriteOfAnArchiveEndsBetweenMembers`, `TestArchiveWithAnUnavailablePageIsInvalid`. `TestTarRejectsEveryPrefixThatLacksAFile` (clienttest) is expected to fail.
