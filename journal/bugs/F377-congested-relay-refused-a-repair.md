# F377: a congested relay made a healthy repair need a confirmation

- **Found by** a developer (a model), in a review of the fix of F346. It was shown only with a mock relay, and no release had it.
- **Symptom.** After an upgrade, an unconfirmed `network repair` exited 1, although all holders behind NAT answered through their relay.
- **Cause.** `isBehindNAT` took the relay's busy rejection of its `GET` for a holder that did not answer.
- **Fix.** It uses the closer nodes that the rejection lists. If there are none, it repeats the request until the probe's timeout.
- **Cost.** None.
- **Tests.** `TestUpgradeRepairReachesHoldersBehindACongestedRelay`.
