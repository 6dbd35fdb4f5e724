# F74: No download succeeded at an RTT of 6 s

Found by an independent tester (a model), on hosts and links.

**Symptom.** `get` timed out on a lossless link.

**Cause.** A dial failed after 5 s, and its late response was dropped as that of an unknown session. The responder dropped its unvalidated session after 5 s too.

**Fix.** The last 64 failed dials are kept, and an authentic late response gives the RTT. Later dials may take twice that, up to 25 s, and repeat their
initiation, which extends the responder's session. A longer timeout for all dials would have delayed the detection of every dead peer.

**Cost.** The first dial on such a path still fails. Repeated initiations can keep an unvalidated session for 25 s instead of 5.
Responders of earlier releases still deliver only their first flight at an RTT above 5 s.

**Test.** `TestLateHandshakeResponseLengthensTheNextDial` in internal/transport.
