# F190: concurrent `put --name` was refused on an uplink of 128 kbit/s

- **Found by** an independent tester (a model), on the fix of F165. It was never released.
- **Symptom.** With 4 publications of different names on one link, 15 of 32 exited 5 with "no quorum".
- **Cause.** Claims made one request to each of 20 voters 16 marks long. Those calls failed on the congested link, and each attempt sent everything again.
- **Failed attempts.** With call timeouts of up to 30 s, 8 of 32 still failed. With 6 marks in a request, 2 did.
- **Fix.** The marks before an entry are written 4 at a time. Any prefix is safe, since the claim is checked only after the last.
- **Cost.** 3 more writes, or 6 round trips, for each edition. The bytes remain, so a link carries fewer concurrent publications than with f5e6ecf. Removing claims would bring back the wrong answers of F165 and F186.
- **Open.** With 4 publications, 1 of 64 still exited 5.
- **Second attempt, undone (c4773d7).** Voters reject a request whose packets arrive 4 s apart, and writers repeat a call after 10 s. With longer timeouts for both, and retries for 2 minutes, 0 of 64 failed with 4 publications, against 1 of 16 and 1 of 64 before. With 8, 22 of 32 failed, against 23. That shows no gain, and the command then overran `--timeout`. Reading claim marks 4 at a time gave 26 of 32.
- **Likely cause, not attempted.** Each process sends at about the rate of the whole link, the queue overflows, and the transport closes sessions that get no acknowledgment. It would have to lower its rate for small messages across all sessions.
- **Tests.** `TestConcurrentPublicationsFinishOnTheSlowestUplink`. `TestManyConcurrentPublicationsFinishOnTheSlowestUplink`, with an eighth of the link, is expected to fail.

**Closed** by [storing the entries on the voters](../catalog.md): `TestConcurrentPublicationsFinishOnTheSlowestUplink`.
