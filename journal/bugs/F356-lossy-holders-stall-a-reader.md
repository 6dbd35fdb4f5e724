# F356: holders with 50% loss stalled all of a reader's downloads

- **Found by** an independent tester (a model), on the core.
- **Symptom.** With 4 such signers and a healthy fifth, `cat` received about 4 kB/s. A gateway's concurrent request for another file got no byte or status in 70 s. The second release has this too.
- **Cause.** All loss counted against the reader's link. Lowering the rate does not end a holder's random loss, so the capacity and the loss limit fell to their floor of 4 KiB/s. They admit the requests of all fetches, and set each source's *max rate*, so a healthy source could not show its speed. At that rate the lossy holders counted as sufficient, so a healthy one behind NAT got no relay.
- **Fix.** The reader counts each session's loss. A path that delivers without loss [ends the restriction](../../docs/reading.md#the-downlink), until it loses packets too. Severely lossy paths rank last, and permit relays.
- **Failed attempts.** Accepting a path as a witness again a minute after its loss raised the send ratio behind a policer of 128 kbit/s to 1.54. Permitting relays only while the rate was collapsed left 2 of 10 reads unfinished after 90 s, since the first relayed block ended that permission.
- **Cost.** If the reader's link is the cause, a false witness overflows it once more. In the 240 cases of `TestSendRatioOnAnyLink -sweep`, the mean send ratio rose by 0.004, and the greatest from 1.40 to 1.43. For 2 to 5 MB behind a policer, with the reader and 5 of 12 nodes behind strict NAT, the mean rose from 1.36 to 1.40, and 52 of 180 downloads exceeded 1.5 instead of 32 (K50). One run each of a fifth of `peak`, with 200 nodes and 92 downloads, had a slowdown p99 of 1.060 before and 1.062 after, and send ratios of 1.106 and 1.099.
- **Limit.** A download whose holders all have such loss still runs at a few kB/s, and another download of 1 MB beside it took up to 11 s in 100 runs in virtual time. A lossy holder can pass for a witness by chance: with random loss, 1 of 8,000 fetches took over 15 s, namely 17 s.
- **Tests.** `TestHealthySignerDeliversBesideLossyOnes` and `TestDownloadFromLossyHoldersDoesNotStallAnother` took 3 to 10 minutes of virtual time without the fix. They drop every second packet, because of that chance. internal/download/source_loss_test.go covers the rules.
- **Review.** An independent tester (a model) measured a worse K50. Behind a policer of 2 Mbit/s with a burst of 1 MB, 12 of 27 reads of 4 MB sent 1.5 bytes or more for each one delivered, against 3 of 27 before; the medians were 1.48 and 1.43. The fix stays, because the stall was worse. That tester also judged the test with alternating loss less strict than the one with random loss, which fails for about 1 read in 8,000. That case remains open, without a test.
