# A reader's ramp-up

## The problem

Readers of 1,000 Mbit/s had a p99 slowdown near 3. A fix for [policers](bugs/K50-send-ratio-on-slow-links.md) had limited a new reader's outstanding bytes to 6% of
its download plus a fifth of what had arrived, and nothing timed fast readers. One holder's loss could also pass for an overflow of the reader's link, which then took seconds to recover.

All figures are in virtual time. *The mix* is the mean slowdown of readers of 1,000 Mbit/s in `reader-mix`, which CI now runs. A repeat of 130 downloads moves it by about 0.03.
*The sweep* is `go test ./internal/download -run RatioOnAnyLink -sweep -v`. The scheduler and the holders changed meanwhile, so only figures of one table or sentence compare.

## The choice

- **Spacing.** Holders report their uplinks. A train that arrives below 70% of that was spaced by the link, which gives its capacity from the first block.
  Otherwise the rate is a lower bound, and the reader assumes a multiple.
- **A bound on risk.** No packet tells a policer in its burst from a fast link. The end of a burst drops what is outstanding, so that stays below 30% of the demand until 4 MiB have arrived.
- **The rate between two drops** is the link's, since a bucket is empty whenever it drops. It replaces the estimate within a few packets. A train that it cannot explain undoes that.
- **Loss counts** only as far as the path of the median packet has it.

The first two and the last took the mix from 1.68 to 1.24, together with the holders' repair rows. We did not measure them apart.

| New readers, 132 downloads | The mix | Send ratio of new readers of 50 to 200 Mbit/s |
|---|---|---|
| First window 3%; the bound grows by 4 times what arrives; gain 3 | 1.376 | 1.139 |
| Growth 12, gain 6 | 1.330 | 1.172 |
| First window 10%, growth 12 | 1.328 | 1.147 |
| First window 10%, growth 12, gain 6 | 1.310 | |
| First window 6%, growth 12, gain 4 | 1.342 | 1.163 |

We chose a first window of 4%, growth 12 and gain 3. A window of 6% cost a crowd of 50 Mbit/s 0.02 in its send ratio, against none. The earlier reader had 1.109 in the last column.

On 60 other downloads, an oracle of the capacity took 1.385 to 1.342, and one of the capacity without any bound to 1.289. So a remembered capacity is worth about 0.04. We keep the bound with it:
a stale value then sent at most 1.50 on 120 links. The interface's speed is only an upper bound, which the first train gives too, so it is not used.

| 150 links of the sweep, with the smallest files and long bursts | Send ratio; links above 1.5 | Slowdown; worst |
|---|---|---|
| The earlier reader | 1.258; 7 | 1.54; 6.5 |
| The ramp-up, with a bound of 25% for every size | 1.318; 19 | 1.65; 7.8 |
| And the rate between drops, as a fixed floor of the loss limit | 1.298; 13 | 1.25; 2.9 |
| A floor that decays, and a bound of 30% of the demand beyond 3 MiB | 1.265; 4 | 1.31; 4.2 |

On a link of 10 Gbit/s and 50 ms, a new reader's rate in successive round trips was 3, 155, 2,873 and 7,647 Mbit/s.

## The reader's uplink

Readers with uplinks of 5 and 10 Mbit/s were 0.1 slower than the others. At 3% loss, a gigabit download acknowledges about every twelfth packet, which we estimate at 5 Mbit/s.
ACKs that are an eighth of the RTT apart, and a gain that rests during the ramp-up, took files of 200 MB on such an uplink from 1.35 to 1.26, and the send ratio from 1.16 to 1.14.
Files of 35 MB gained nothing measurable. Their handshakes are paced at that rate too, which we did not change.

## Which path refutes an overflow

`TestHealthySignerDeliversBesideLossyOnes` failed 5 of 61 runs. A healthy holder's train refuted an overflow, but the next path with one packet without loss became the witness.
If that path was lossy, it was refuted at once, which barred the healthy holder as a witness for a minute, and the capacity collapsed. A witness now needs its own run without loss.

| Packets without loss that a witness needs; one batch each of that test's workload | Fetches | Over 5 s | Over 15 s | Slowest |
|---|---|---|---|---|
| Only the latest batch of packets | 8,332 | 24 | 9 | 30 s |
| 7 | 8,372 | 4 | 2 | 45 s |
| 12, chosen | 10,155 | 1 | 0 | 7.6 s |

The remaining slow fetch had the right witness and capacity at 0.6 s; we did not find its cause. We did not repeat the sweep.

## What failed

- **A permanent floor from the spacing** made short queues faster (1.42 against 1.72). But paced sources can make a policer look like a faster line, and four links then sent up to 1.62.
- **An undo at any later time.** A rate that was measured too low was refuted by ordinary traffic, and one link sent 2.75.
- **Repair rows at the assumed rate** sent up to 2.04 behind a long burst. There are none in the first 4 MiB, unless the link has been measured.
- **Canceling the backlog after an overflow**, and **a witness only while other paths lose packets**, gained nothing measurable.
- **A holder's share of its uplink** as the rate of its trains made a crowd's readers assume too much: 1.30 against 1.28.
- **Less gain in the last flights** (1.4 instead of 2, and slower probes) gave 1.231 against 1.224.

## Limits

Downloads under 1 MB on slow links still exceed 1.5, and so do a few whose policer's burst ends in their middle (K50). An outage of 60 to 250 ms in a new reader's download of 3 MB makes it take up to 4.4 s instead of 0.75;
the earlier reader took up to 8.9. This is the estimator's part of F513: with 4 of 5 holders behind policers, 4 of 168 reads of 3 MB still took 14 to 55 s instead of 1.
In the one that we traced, a holder in its burst had passed for a witness, and its loss barred the others for a minute.
A later trace, of 70 s, fits that cause: the sender limit cut the healthy holder's measured rate to 8 kB/s, it got no further range, and the limit began to rise after 58 s.
F630 stays open, since that minute is what protects the send ratio on a policed downlink. See also [the F513 record](bugs/F513-slow-holders-ration-a-relay.md).
