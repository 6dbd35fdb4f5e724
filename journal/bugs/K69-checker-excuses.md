# K69-K73: the checker excused broken promises

- **Found by** a review (a model) of the project's checks against its promises.
- **Symptom.** A history with a timeout on an overloaded signer, of a hot key or of a name, with a not-found after the loss of all signers, or with any send ratio, had no violation.
- **Cause.** The checker encoded the documents' exceptions, not the promises. It also took a node that was down for a moment as down throughout a read.
- **Fix.** Those excuses are gone, and docs/testbed.md lists the remaining ones. Each request of a stream is judged, and its timeout without any answer is an `unanswered_request` (K72).
- **Result.** No violation at seed 1 in the 12 fault scenarios from `signer-failure` to `absent-key`, in `hot-key-departures` or in `lossy-transfer`. The scenarios of 1,000 nodes and more were not run.
- **Since resolved** ([K51](K51-send-ratio-in-a-crowd.md)). `repair` had a `send_ratio` violation: 1.57 for 6 downloads beside about 3 GB of repair. Duplicates are 0.67%; the rest is probably the ACKs and control messages of repair, which the measure charges to downloads.
- **Not changed.** Writes may be refused, and nothing is promised once 5 signers are gone, so no read from parity or a repaired replica is required. `hot-key-departures` sends 1.83 IP bytes per byte for 8 KiB reads on new sessions; only its duplicates are judged. The limit of `STORE` runs from its last byte, because a caller that is still sending awaits no answer.
- **K73 breaks no promise.** `--cut-off` and `--headroom` change figures, state what they omit, and hide no wrong answer. Links reorder packets when `reorder` is set.
- **Tests.** `TestFaultsOfTheLastSigner`, `TestSignersCountAsDownOnlyWhileTheyAre`, `TestEachRequestOfAStreamIsChecked`, `TestAcknowledgedNameHasToResolve`, `TestSurveyHasToEnd`, `TestSendRatio`, `TestNamesResolveDuringPartitions`.
