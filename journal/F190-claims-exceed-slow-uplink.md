# F190: concurrent `put --name` was refused on an uplink of 128 kbit/s

- **Found by** an independent tester (a model), on the fix of F165. It was never released.
- **Symptom.** With 4 publications of different names on one link, 15 of 32 exited 5 with "no quorum".
- **Cause.** Claims made one request to each of 20 voters 16 marks long. Those calls failed on the congested link, and each attempt sent everything again.
- **Failed attempts.** With call timeouts of up to 30 s, 8 of 32 still failed. With 6 marks in a request, 2 did.
- **Fix.** The marks before an entry are written 4 at a time. Any prefix is safe, since the claim is checked only after the last.
- **Cost.** 3 more writes, or 6 round trips, for each edition. The bytes remain, so a link carries fewer concurrent publications than with f5e6ecf. Removing claims would bring back the wrong answers of F165 and F186.
- **Further causes.** With 4 publications, 1 of 64 and later 1 of 16 still failed. Voters rejected a request whose packets arrived 4 s apart. The writer canceled a call after 10 s, and sent it again. Packet loss closed sessions, which failed every attempt of a write or a read within its 30 s.
- **Second fix.** A voter waits 30 s for a body of up to 4 KiB, and a writer as long for its answer. A write of derived marks is retried for about 2 minutes once a voter that failed has answered again. The check of a claim has 2 minutes, and the searches for the last edition twice the timeout. With 4 publications, 0 of 64 failed, which does not rule out a rare failure.
- **Its cost.** An outage of the voters can be reported that much later. Voters of f5e6ecf still reject slow requests.
- **Open.** With 8 publications, 22 of 32 failed, and 23 of 32 before. Two similar builds had 10 and 13 failures, in one run each. Each process sends at about the rate of the whole link, the queue overflows, and the transport closes sessions that get no acknowledgment: over half of the calls ended as unresponsive. Reading claim marks 4 at a time did not help (26 of 32). Not attempted: a transport that lowers its rate for small messages across all sessions after such loss.
- **Tests.** `TestConcurrentPublicationsFinishOnTheSlowestUplink`, `TestManyConcurrentPublicationsFinishOnTheSlowestUplink`, `TestPublicationRetriesWhileDifferentVotersAnswer`, `TestClaimCheckMayExceedTheResolutionTimeout`. `TestPublicationFinishesOnAnOverloadedUplink` is expected to fail; it models the overload by a 32nd of the link, without loss.
