# K52: A flood of requests exceeded the upload cap

Known from the review of the pacer ([read-timeouts.md](../read-timeouts.md)).

**Symptom.** With a cap of 10 kB/s, a node sent 20 kB/s under a flood of dials, and 64 kB/s under one of requests.

**Cause.** ACKs, probes, initiations, Busy, resets and the padding of a measurement bypass the pacer, and were charged only up to half of its rate.

**Fix.** Under a cap they share half of it, and are all charged to the pacer. Beyond that, refusals and initiations are dropped, and ACKs and probes wait.

**Cost.** A flooded node at its cap leaves some dials unanswered, since a hard cap and an answer to every packet exclude each other. A capped node dials at half the rate.
No node can limit the packets that others send to it, so those can still use up a monthly budget.

**Tests.** `TestFloodOfDialsDoesNotExceedTheUploadCap` and `TestFloodOfRequestsDoesNotExceedTheUploadCap` in internal/transport.

**Open, and impossible.** That cost breaks "never silence": of 1,500 callers within 1.5 s, over 1,000 got no answer with a cap of 10 kB/s, and all got one without it.
Each caller needs a datagram of its own, so at any cap some rate of callers exceeds it: about 190 a second here, for Busy datagrams of 52 bytes. Queuing them only delays them past the caller's timeout.
Giving refusals the whole cap would double the present limit, and serve no data. `TestEveryDialOfAFloodGetsAnAnswer` is expected to fail.
