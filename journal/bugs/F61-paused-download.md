# F61: A paused download timed out as soon as it resumed

Found by an independent tester (a model), on the network.

**Symptom.** `get` exited 4 within a second of SIGCONT, after a pause of 135 s.

**Cause.** The first tick added the whole pause to the stall time, and failed every source with an open request.

**Fix.** A gap between two ticks counts at most 2 s, for the fetch and for its exchanges.

**Cost.** None on the read path. An upload's timers were not examined for the same fault.

**Test.** `TestPauseOfTheProcessDoesNotCountTowardTheTimeout` in internal/download.
