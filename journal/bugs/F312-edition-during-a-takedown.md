# F312: an edition published during or just after a takedown had useless parity

- **Found by** an independent tester (a model), on the fixes of F276 and F294.
- **Symptom.** Both commands exited 0 without a `parity_error`. The loss of one chunk then destroyed another file of that edition.
- **Cause.** `takedown` compared the catalog only before its confirmation, and `put` used the takedowns that it had received before its catalog entry.
- **Fix.** Each side writes before it reads. After its statement is confirmed, `takedown` lists the catalog again, and replaces the parity of the CIDs that its preview lacked. An incomplete comparison sets `parity_error`. After its catalog entry, `put` pings live and bootstrap peers, pulls the statements of each other digest, and replaces its own parity. It demands no quorum, which would give a `parity_error` to every upload during an outage. With up to 20 nodes, the majority that it waits for overlaps the one that confirmed the statement. A larger network has no such proof: it relies on the bootstrap peers, which get the statement directly, and on gossip. In an emulated partition of 12 nodes into 7 and 5, `put` missed the statement, and `takedown` reported the `parity_error`.
- **Cost.** A second listing, for up to 30 s longer than the preview took. It delays the command's exit, not the takedown. An upload without parity sends nothing more. Median times of `put` on 12 loopback nodes, before and after: 118 and 116 ms for 1 kB, 1.05 and 1.01 s for 20 MiB, and 2.4 and 2.6 s with 3 nodes killed. One run with 6 killed took 2.7 and 4.9 s. At worst, the pings take 20 s and the statements 10 s.
- **Tests.** `TestEditionPublishedAfterAPreviewSurvivesALostChunk`, `TestUploadJustAfterATakedownHasParity`, `TestUploadWithATakedownJustBeforeItsEntryHasParity`, `TestOutageAfterAnUploadGivesAParityErrOnlyIfNoPeerAnswers`, `TestTakedownRefreshThroughANodeUpdatesTheCachedBlocklist`.
