# Why runs got slower: three wrong estimates

## The problem

On a noisy host, and on 20,000 nodes, downloads got slower by the minute. Holders' estimates of their uplinks
fell, and [two remedies in the holders had failed](download-scheduler.md). This time we logged every change of an
estimate with its cause, and every interval of every reader.

## What the logs showed

1. **Readers overestimated their downlinks.** A late wakeup reads 140 ms of packets in 100. The maximum filter kept
   that, and could not forget it, because any rejection in the last second suspended forgetting. Above 2% of error, a
   full link never looked full, so the gain stayed at its limit and the reader's queue overflowed.
2. **Holders took those losses for their own.** They lowered their estimates and rejected more, which closed the
   loop. Even on a quiet host, the test for overflow (2 deviations in one interval of 50 ms) fired so often that
   the median estimate of a 100 Mbit/s uplink was 45.
3. **A reader below 27 Mbit/s never measured its link at all.** It overflowed it at the assumed 32 Mbit/s, caused
   rejections, and so took no sample. Every workload had 50 Mbit/s readers, and we found this only with `scale`.

## Changes

Real processes: 1,000 nodes on 20 cores beside other work, `peak` for 55 s with files of up to 100 MB, seed 1, one
run each. The noise was not the same in each, so the estimates say more than the slowdowns. The link carries 47.3.

| Each on top of the last | Lateness p99 | Readers' estimate, p50 / p90 | Their queue, p50 / p90 | Rented holders' estimate, p10 / p50 | Slowdown p50 / p99 |
|---|---|---|---|---|---|
| Before | 27 ms | 53 / 63 Mbit/s | 38 / 105 ms | 6 / 26 Mbit/s | 1.18 / 1.57 |
| The gain falls in proportion to the queue, taken from the round trips of requests | 15 ms | 50 / 57 | 23 / 87 | 13 / 43 | 1.12 / 1.37 |
| A rate is bounded by the packets' arrival times | 6 ms | 47.5 / 47.6 | 16 / 51 | 38 / 56 | 1.09 / 1.18 |
| Holders need lasting loss in several sessions | 6 ms | 47.4 / 47.6 | 15 / 51 | 51 / 91 | 1.085 / 1.17 |

For slow readers, a queue now counts as proof that the link is the limit. In virtual time, 300 nodes, `scale=0.4`:

| | Slowdown p50 | p90 | Send ratio |
|---|---|---|---|
| Before | 1.39 | 2.02 | 1.32 |
| The three changes above | 1.34 | 1.82 | 1.38 |
| Samples while there is a queue | 1.16 | 1.51 | 1.27 |

The proportional decrease also replaced a special rule for transfers over 15 s: `lossy-transfer` has 92.1% against
91.8% in virtual time.

The queue at which the gain falls by 0.05 a step trades time for bytes (`peak-cold`, virtual time, 300 nodes):

| | Slowdown p50 | Send ratio |
|---|---|---|
| Before | 1.077 | 1.132 |
| 40 ms | 1.079 | 1.129 |
| 60 ms (chosen) | 1.067 | 1.135 |
| 80 ms | 1.060 | 1.142 |
| 60 ms, and the budget itself shrinks with the queue | 1.066 | 1.137 |
| 40 ms, and ranges of 18 ms instead of 30 | 1.078 | 1.130 |

Full `peak-cold`, old (54206c1) and new (f784738) alternately on an otherwise idle machine, seeds 1, 2 and 3:

| | Slowdown p99 | Send ratio | Uploads |
|---|---|---|---|
| Old | 4.23, 1.21, 1.30 | 1.167, 1.135, 1.138 | 60, 74, 68% |
| New | 1.15, 1.18, 1.24 | 1.123, 1.128, 1.128 | 73, 78, 72% |

The hypervisor withheld CPU during the first old run only, so that pair shows the fault, but not the size of the gain. On a
quiet host the gain is small.

## Wrong guesses and costs

- **We fixed the holders first.** Alone, that left their p10 estimate at 4-8 Mbit/s on the noisy host. Its log showed why:
  the losses were real, 20-50% in several sessions at once, behind queues of over 100 ms.
- **A copy queues at its holder on purpose.** The node that pulled it took that queue for its own and backed off, so
  readers went on using the slow holders. An existing test failed in 17 of 60 runs. A copy now gives no queue samples.
- In the transport's swarm, the queue of saturated holders rose from 38-40 to 42-46 ms at p95.
- Still open: behind readers of 20 Mbit/s or less, holders underestimate fast uplinks, because `headroom.go` assumes
  a downlink of 32 Mbit/s.
