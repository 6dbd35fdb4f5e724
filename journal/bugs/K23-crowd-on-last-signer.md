# K23: A crowd timed out on a last signer that needed 19 s for all

Known from the run on 20,000 nodes. An independent tester (a model) showed it on real processes.

**Symptom.** Up to 14 of 60 readers of 10 kB timed out, on a signer whose uplink had fallen to 256 kbit/s. It sent 2.5 MB for their 0.6.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The readers searched for routes to the four dead signers, and the holder's answers took most of its uplink | A stalled fetch's searches skip the holders that have admitted its requests |
| A queue of two packets shows no delay, so headroom raised the estimate to 2 or 3 times the link amid 40% loss | On a slow uplink, loss suspends headroom, and one lossy window lowers the estimate |
| Bursts of probes overflowed that queue | On a slow, backlogged uplink a probe is one paced PING |
| Each waiting reader's PING cost an ACK every second | The interval doubles up to 4 s |
| After 20 s a reader canceled its request, and went to the back of the queue | An admitted request lasts for the fetch's timeout |

**Failed attempts.** Paced probes alone left 14 to 31 timeouts in virtual time. Fewer searches in a reported crowd left 10 to 38, since the first readers were told of none.

**Cost.** A peer that crashes during a long wait is noticed up to 3 s later.

**Limit.** The 60 readers finish within 28 to 31 s of the first one's start. A crowd that needs more than the timeout of a holder's uplink still times out.

**Test.** `TestCrowdIsServedByTheLastSignerAfterItsUplinkFalls` in internal/download, with 54 readers.

**Open.** Of 120 readers, which need the holder for about 36 s, 68 to 97 time out. `TestCrowdThatOutlastsItsTimeoutIsServedByTheLastSigner` is expected to fail.

**Fixed since.** The holder queues its callers, and their advance is progress ([read-timeouts.md](../read-timeouts.md#progress-before-the-first-block-k23)). That test now asserts that all 120 succeed.

**A late reaction.** That test still failed in 1 run of 60, when the holder noticed its fall late. A reported crowd now extends the timeout ([the journal](../popular-chunks-and-stragglers.md#a-crowd-before-the-holder-has-noticed-k23)).
