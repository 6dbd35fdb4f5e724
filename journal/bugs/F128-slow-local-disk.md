# F128: a read through the local node timed out although its disk made progress

- **Found by** an independent tester (a model), on the clients.
- **Symptom.** With the other signers dead and a disk of 2 MB/s, `get` exited 4 after 30 s.
- **Cause.** The fix of F58 returned the timeout of the other holders at once, while the local read was queued or shared the disk.
- **Fix.** The local read goes in steps of 256 KiB. After the other holders have failed, the fetch lasts as long as those steps, or those of the reads queued before it, make progress.
- **Cost.** 16 calls to the store for a whole chunk instead of one.
- **Tests.** `TestSlowLocalDiskOfTheLastHolderCausesNoTimeout`.
