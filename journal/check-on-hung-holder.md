# `check` waited a minute for a holder with a hung disk

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** `check --no-local-node --timeout 10s` of one chunk took 63 s.
- **Cause.** The first check's read blocked the holder's queue of verifications. The holder told each later check that its replica was still unread, and the checker repeated the query for a minute (K16), even after rejections.
- **Fix.** A holder whose read has taken over 3 s rejects the queries behind it as busy, and a failed query ends the wait.
- **Cost.** A disk that stalls for over 6 s makes the replicas in its queue `busy`. A check still waits up to a minute for a holder that is completing other reads, whatever its `--timeout`.
- **Tests.** `TestCheckDoesNotWaitForAHolderWithAHungDisk`.
