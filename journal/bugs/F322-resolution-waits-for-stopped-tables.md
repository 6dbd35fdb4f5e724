# F322: a resolution waits 5 s just after 5 nodes have stopped

- **Found by** an independent tester (a model), on the fix of F165. It was never released.
- **Symptom.** After 5 of 20 nodes were paused or killed, `resolve` took 5.2 s instead of 0.2 s, and exited 4 with `--timeout 4s` or `5s`. That had ended 13 s after the fault.
- **Cause.** `findEqualEditions` waits until all but 4 of the closest live tables have answered, or the calls have failed. Its comment said that it never fails, although the caller's timeout can expire meanwhile.
- **Kept as a cost of F165.** Until the calls fail, 5 stopped tables cannot be told from 5 slow ones that have the greater entry of an equal edition. A wait bounded by the caller's timeout would turn this timeout into the lesser CID. Claim marks do not justify skipping the wait either: the second release neither reads nor writes them, so it can share a claimed edition. Only the comment changed.
- **Cost.** The symptom. The default timeout covers the wait.
- **Test.** `TestEqualEditionsResolveToTheGreaterAfterAPartition` covers the answer that the wait protects.
