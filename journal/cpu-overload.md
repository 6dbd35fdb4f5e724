# A process that is short of CPU

## Problem

When the host saturated, goodput fell to nothing. A reply that waited 200 ms to be read looked lost, so
the reader probed other holders, looked up routes to all of them, and the transport retransmitted. Each
reaction took CPU. `peak-small` on 3 cores sent 171,000 `FIND_NODE` and finished no download.

## Design

The transport averages how long packets and timers wait for the process, over 500 ms, with each sample
weighted by the time that it covers. Below 20 ms nothing changes, so a healthy node and a run in virtual
time behave as before. Above it, the timeout margin is four times the average, and:

| Part | Reaction |
|---|---|
| Transport | Probe, ACK and dial timeouts grow by the margin. Dials are spaced by a 16th of the lateness. Handshakes may take half of the CPU that the process actually gets, and the rest are answered Busy. |
| Lookups, downloads | Hedges wait for the margin, and polling slows down. A chunk looks for two holders, one route at a time, and reports no starvation. |
| Downlink | The gain is at most 1.3, so outstanding bytes shrink. Ranges have at least 8 blocks. Only a quarter of the time counts toward a fetch's timeout. |

## Steps

One run per cell. Other work shared the machine's caches and changed the CPU's speed by a third, and
other changes landed between the rows, so only large differences mean something. The figures are the
share of successful downloads, and `lost_after_ack`.

| Code | `peak-small`, 3 cores | `peak-small`, 2 cores | `growth`, 3 cores | `growth`, 2 cores |
|---|---|---|---|---|
| d22c77d | 0%, 101 | 0%, 116; seed 2: 0%, 138 | 33%, 1,225 | |
| [Fewer wakeups](cpu-per-packet.md) | 65%, 42 | 0%, 123 | 96%, 57 | 49%, 916 |
| Margin, rationed probes, gain limit | 100%, 0 | 38%, 5 (cut off after 40 s) | 100%, 0 | |
| Slower fetch timeout | | 96%, 2 | | 48%, 861 |
| Ranges of 8 blocks | | 96%, 2, with 46% fewer `GET`; seed 3: 70%, 22 | | |
| Lateness of a stalled pass; spaced dials; slower polling | | 100%, 0; seed 3: 100%, 0 | | 35%, 1,084 |
| Handshakes limited by the CPU obtained | 100%, 0 | 100%, 0; seed 3: 100%, 0 | 100%, 0 | 74%, 289 |
| 173d609 | | 100%, 0 for seeds 1 to 3 | 100%, 0 for seeds 1 and 2; 99.3%, 9 for seed 3 | 36%, 646 |

`peak-small` has seed 1 and `growth` seed 3, unless noted. At 173d609, `peak-small` on 2 cores costs
22 µs a packet, less than on an idle host because batches grow, and 1 to 2% of bytes arrive twice.

## Wrong guesses

- Only passes updated the average at first. Readers then failed with requests open for 40 s and a margin
  of 0: no pass had finished, so none had reported. Now asking for the margin also samples an overdue
  timer or a running pass, and a long pass returns to the socket.
- The cost of a handshake was capped at 4 ms, so that a descheduled thread would not count as load. A
  node with 1% of a core therefore never refused one, and left requests unanswered for 10 s.
- Spacing the catch-up steps by the margin gained nothing in `growth` (31% against 35%).

## Background work

In `growth`, the five founders hold the whole catalog, and together need a fifth of a core. A fair
scheduler gives them a twentieth once a hundred other processes are runnable. Those are too light to be
late themselves, and go on. Readers then take the founders for gone, and search for routes to them.

| Change | Effect by itself |
|---|---|
| Pulls lock their ranges while they verify | 8 concurrent pulls of 300 records verify 300, not 1,200. On 3 cores, verification took the same 20 s. |
| A search for a node waits for its listed address | At most 5 handshakes for a slow node, not 21. Holders that are reported silent are not listed, so a collapse still has 43,000 such requests, against 59,000. |
| All background work waits in `rpc.Endpoint.Yield` | Not measured alone. It is in 5aceb96, and was removed again: it showed no gain, and delayed catch-up and the replacement of relays on any busy host. |

Together they do not measurably lower `lost_after_ack`. Other work on the host changed the speed of the
cores by more than the changes did: the same old code lost 31 downloads on 2 cores of a quieter host.

| Cores, seed | Before | After |
|---|---|---|
| 3, 1 | 10 | 0 |
| 3, 2 | 0 | 0 |
| 3, 3 | 0, 0, and 12 under a profiler | 3, 10 |
| 2, 1 | | 697 |
| 2, 2 | | 562 |
| 2, 3 | 541 | 761 |

In virtual time nothing yields. Joins take 3.1 s in the mean (3.2 s before), and drains 13.7 s in the
median and 52 s at most (15.6 s and 49 s).

What did not work:

- The timeout margin as the only signal (178 lost on 2 cores). The founders had one, and at first only
  15% of the other nodes.
- Charging a step after it had begun: 100 drains each started their first handoff at once.
- Late wakeups as an early signal. A process that sleeps is scheduled first, so on a saturated host its
  wakeups stayed under about 3 ms until the founders were already late. The run queue's waiting time
  would show it sooner, but needs Linux and has not been tried.

## The throttle

With voters and soft-state records, `growth` needed 2.6 cores on average, on virtual machines where a request costs both sides
about 1 ms in all. The five founders took 29 of the storage nodes' 270 CPU-seconds. The profile was flat: system calls 19%, signatures
15%, handshakes 8%, allocation 8%. So the cost follows the number of requests, of which reads were a tenth.

We sampled `schedstat` of all processes, each second:

| Host's CPU use | Wait for a time slice, ms: p10 / p50 / p90 | Waiting over running time |
|---|---|---|
| 45% | 0.1 / 0.2 / 0.3 | 1.5 / 2.2 / 2.9 |
| 80% | 0.4 / 0.7 / 1.0 | 6 / 8 / 12 |
| Just saturated | 0.5 / 0.8 / 2.1 | 9 / 13 / 17 |
| Collapsed | 5 / 10 / 15 | 97 / 114 / 133 |

All processes agree on the ratio, while only 37% were ever CPU-bound at once by their own lateness. We expect a light process to
have a high ratio behind a single busy thread too, so the count of runnable threads bounds it. [docs/maintenance.md](../docs/maintenance.md#short-of-cpu) has the design.

`growth` under `taskset`, real processes, several runs side by side on an 8-core machine. Each row adds to the one above, and other
work landed in between. Cells are `lost_after_ack` and the send ratio, one run for each seed.

| Change | 2 cores | 3 cores |
|---|---|---|
| None, seed 1 | 775, 4.22 | 388, 2.26 |
| Throttle down to 2 requests a second; fewer voter calls; fewer pings at a join | Seed 1: 11, 1.39; seed 2: 4, 1.38 | 0, 1.37 |
| Down to 1 a second; the first copy of records waits too; a short first audit | Seed 1: 0, 1.37; seed 3: 34, 1.49, and in a later run 0, 1.40 | |
| Readers take a margin from the run queue | Seed 1: 0, 1.22; seed 3: 0, 1.24 | 0, 1.34 |
| d52f9c7, seeds 1 to 3 | 0, 0, 0; 1.26, 1.25, 1.27 | 0, 0, 0; 1.38, 1.40, 1.38 |
| 3634af4, seeds 1 to 3 | 0, 0, 0; 1.21, 1.23, 1.23 | 0, 0, 0; 1.34, 1.32, 1.37 |

- The reader's margin alone, side by side with seed 3: `GET` from 45,000 to 19,000, duplicates from 113 to 39 MB, p99 slowdown from 11.8 to 2.9.
- [The voters' changes](voters.md#calls-during-growth) alone, in virtual time: 74,000 calls to 29,000.
- A first copy that never waited, so that readers would find records sooner, took 20 of 144 CPU-seconds. A later copy is smaller, since
  the node's region has shrunk.

Drains pay for it. By the scenario's end at 125 s, 34 to 58 of the 100 have ended on 2 cores, and 78 to 100 on 3, in the last two rows.
In runs of 240 s on 2 cores, all ended on all three seeds, with no violation.

| Tried or considered | Outcome |
|---|---|
| A pacer credit of 64 ms instead of 8 | 0 and 12 lost, against 0 and 34: within the noise. In the run that logged them, the holder's queue was mostly short. |
| Delaying each request instead of each step | Not built: the wait would count against the callers' timeouts and hedges, and cause retries. |
| Batch verification of receipts | Not built: it accepts signatures that older nodes reject, and would save about 5% of the CPU time. |

A fast reader of late holders on other machines still sees them as slow. [retry-storms.md](retry-storms.md) has an attempt at that.

## Founding on a saturated host

The lab's real-time tests failed now and then on a busy machine: no node had caught up after 20 s, while the nodes used 0.1 cores and sent
30 to 50 requests a second. The first guess was starvation, or a recent change of the transport, but 8cc5136 stalled too. In virtual time, with the
run queue fixed at 20, a network of 24 nodes showed two faults:

1. Each node had started a step of voter maintenance before the first list existed, and that step waited for the throttle. The first probe skips
   the throttle, but could not start until that step had ended. No voter knew of a write quorum, so none recruited. The waiting step is now urgent
   for a voter that has not caught up and knows of no write quorum.
2. A handshake repeats the record of its first attempt. A bootstrap peer that answered late thus got a record without an address, after the
   dialing node had announced its address to its established sessions. The node was missing from that peer's table until the throttled table sync ran.
   A call that spans a change of the node's address is now followed by a ping with the new record.

| Virtual time, run queue of 20 | First node caught up | All caught up, with complete tables |
|---|---|---|
| Before (5 of the seeds) | 30 to 60 s | 37 to 113 s |
| With the first fix (8 seeds) | 1 to 3 s | 5 to 97 s |
| With both (16 seeds, whose starts spread over up to 6 s) | 1 to 7 s | 5 to 12 s |

The setup of `power-loss` with 24 real processes, three builds side by side with 8 busy loops on 2 cores of a shared machine, 7 runs each:

| Build | No node caught up in 20 s | Other runs, until all had |
|---|---|---|
| 8cc5136 | 1 | 15 to 26 s |
| Before the fixes | 2 | 16 to 25 s |
| With both | 0 | 12 to 18 s, and once 28 s |

The run of 28 s has not been traced. In one of 18 further runs, two nodes that had caught up each lacked one peer for 20 s.
The virtual test showed that in 10 of about 290 runs. Two nodes that join at once can each finish their lookup before the other is announced, and the next
discovery of neighbors waited for the throttle. A node now asks its helper once more, 2 s after its first join: 0 of 400.
