# Packet pairs, and the slowest gigabit downloads

## Problem

`peak-gigabit` had a p99 slowdown of 1.8 against a goal of 1.5, and `peak-gigabit-failure` 2.5 to 4.6 against 2. We logged every request of each download, and read the slowest.
**Both goals are still missed.**

## Method

The runs are in virtual time with trivial ciphers, on 300 nodes, with files of 20 to 70 MB, 2.8 downloads a second and no uploads. Each download drew each option at random. Each seed ran twice, with
opposite draws, and a regression on the differences between the two gave the effects. 500 pairs take 3 minutes on 8 cores, and give a standard error of 0.006, or 0.01 after a crash.

That method credits an option with whatever it takes from other readers. Stating the priority of a download's end 9 round trips early gained 0.02 to 0.03 in four batches. When all
readers did so, it gained 0.004, and cost 0.012 in bytes. So an option that competes for holders needs whole runs.

## What was chosen

Effects are on the mean slowdown, with one figure for each batch that had the option.

| Cause | Change | No failure | After a crash | Bytes received |
|---|---|---|---|---|
| A new reader assumed 1.5 to 3 times its peak rate, and its sources have 100 Mbit/s each. The low estimate also withheld repair rows | Up to 10 times, as far as one pair of packets has arrived that fast | -0.022, -0.024; -0.04 for a first download | -0.023 | +0.007, +0.002 |
| The queues of two busy holders ended the ramp-up of 6% of the first downloads, once at 12 Mbit/s | It resumes if the link carries a quarter more | -0.006; those downloads went from 1.39 to 1.29 | Not run | -0.002 |
| A lookup beside a download halved the time in which it asks for repair rows | A stream counts by the bytes that it lacks | -0.013, -0.003 | -0.024 | 0 |
| The list of a late chunk took 2 to 3 round trips, and 1.3 s if the manifest's holder had crashed | `get` asks the manifest's holders for it at the start | +0.006, -0.016, +0.003 | -0.032, -0.019, -0.013 | +0.001 to +0.009 |
| One source could be planned until the very end of the download | Until 60% of the remaining time | -0.003, -0.002, +0.003 | -0.012, -0.015 | -0.002 |
| A holder without records lists no other, and took a whole window while the predicted ones were about to answer | Those count as pending | 0, -0.008 | Not run | -0.006, -0.011 |
| The pieces of a parity chunk each repeated the lookup | They inherit those pending holders | 0 | -0.002 | -0.003 |
| Ranges of 2 blocks, each with its own rows | At least 12 ms of the source's rate | -0.011, -0.004, -0.008 | +0.004, -0.002 | -0.002 |
| Stalled blocks were hedged only after all other chunks had their requests | They count toward the urgency | -0.006, +0.001 | -0.001 | 0 |
| The first chunks got no rows, because the later ones had not been started yet | The bytes that follow count | -0.004, 0 | Not run | 0 |

The last four are within the noise, and rest on the traces. Whole runs with all but the second, at seeds 1 to 4, went from a mean of 1.097 to 1.077, at the same send ratio of 1.19. That is half of the
sum above.

A pair's spacing is only used as an upper bound. A host that delivers in batches, or Wi-Fi, shows pairs that are too fast, and then gets the factor of 10 within the
[bound on outstanding bytes](ramp-up.md#the-choice). We did not measure that on real hardware. A link that spaces a single source's packets is measured as before.

With real processes on 1,000 nodes, `peak-gigabit` alternately at seeds 1 to 3, before the ramp-up could resume:

| Build | Downloads above 1.5, of about 340 a run | The fourth slowest, which is the p99 | The slowest |
|---|---|---|---|
| 41740094 | 33, 33, 17 | 2.17, 1.88, 1.71 | 3.88, 2.09, 1.93 |
| With the changes | 16, 27, 15 | 1.73, 1.93, 1.79 | 1.91, 2.42, 1.96 |

`peak-gigabit-failure` in the same way, with 549 downloads. The second build also has other changes of that day. The hypervisor withheld 78 CPU-seconds from the first at seed 1.

| Build | Above 2 | Mean | p99; of all | Send ratio |
|---|---|---|---|---|
| 41740094 | 7, 1, 25 | 1.40, 1.37, 1.54 | 3.14, 1.99, 2.55; 2.55 | 1.26, 1.22, 1.26 |
| 14fa5c96 | 2, 4, 14 | 1.33, 1.35, 1.52 | 2.11, 2.44, 2.69; 2.57 | 1.26, 1.23, 1.24 |

So fewer downloads are slow, and neither p99 has measurably moved.

The `AnyLink` sweep has a mean send ratio of 1.25 before and after, and the same one link above 1.5. Its mean slowdown was 1.31 and 1.34. The difference lay in 18 links whose runs vary by a
factor of 3, and ten repeats of those gave 2.79 and 2.86, with a standard error of 0.14.

## What failed

| Idea | Result |
|---|---|
| A field that asks for duplicate retransmissions in the last 9 round trips | -0.011, and +0.012 after a crash, for 0.01 in bytes |
| Repeating a probe's initiation after half a typical RTT. Half of the slowest downloads had lost a handshake | Late answers fell from 6.5% to 3% for new readers, and the slowdown by 0.001 to 0.004 |
| Parity from 2 round trips of lateness, instead of 4 | -0.003 to +0.005, and -0.013 after a crash, for 0.017 in bytes |
| Rows from 4 round trips on, by a path's backlog, or in the first 4 MiB | -0.003, -0.001 and -0.004, for up to 0.009 in bytes |
| No bound on outstanding bytes after 4 MiB | -0.004, +0.001 |
| Near sources first during the ramp-up | +0.010 |
| A lagging range no longer counts toward the downlink | +0.018 after a crash. With a weaker form, four stale links of the sweep sent 1.51 to 1.56 |
| A lag from 40% of the expected rate, instead of 25% | -0.010, -0.002, 0 |
| Expecting a source that has never delivered to recover later | +0.001, +0.004 |
| Only requests to wide tables count toward their limit of two | +0.005 |

## What remains

No reader's uplink overflowed in the 1,100 downloads that we checked for it. The slowest download is a file of 20 to 30 MB with one chunk whose fast holders are distant, or have just fallen to 1 Mbit/s while they still report 100.
The reader learns that a round trip after its first request, and a replacement takes two more. Parity would have to be requested at the start to be sooner, which the send ratio does not allow.

Once in about 1,000 downloads after a crash, such a holder was a first download's only active source. Its loss passed for the link's, and the download took 6 times its ideal time.
