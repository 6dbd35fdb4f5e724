# F54: One late answer kept a reader from the last signer behind NAT

Found by an independent tester (a model), on the network.

**Symptom.** With 4 signers killed, reads timed out at an RTT of 1.6 s, or after an outage of 1.5 s.

**Cause.** The late answer throttled the fetch, which then dialed the dead signers in turn, and started no route search while a dial was open.

**Fix.** After a quarter of its timeout without a block, a fetch probes every untried route to a replica and searches for routes, whatever the throttle says. Routes that have failed rank after those that have not.

**Cost.** More probes and route searches from a fetch that has stalled for 7.5 s.

**Test.** `TestThrottledFetchFindsTheRelayOfTheLastHolder` in internal/download.
