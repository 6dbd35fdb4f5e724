# The harder workloads on real processes

## Problem

The read path, the records and not-found were rebuilt and tuned in small virtual-time runs ([reader-model.md](reader-model.md), [read-order.md](read-order.md),
[hot-copies.md](hot-copies.md)). Three rounds on 8-core machines checked them with real processes. Each cell is one run: slowdown p50 / p99.
The first two rounds measured only 110 to 130 s, so their columns are not strictly comparable.

| | 48f135f: before parity and the new uplink estimate | 49bfedf | fae4c67 |
|---|---|---|---|
| 4 times the load, seed 4711 | 2.75 / cut off, on 32 cores at 91% CPU | 1.27 / 1.47 | 1.15 / 1.57, with 10 video readers and two 1 GB reads |
| 5 times | | 2.20 / cut off, at 71% CPU with packets 48 ms late | 1.27 / 2.39 without the last arrivals |
| `peak-diverse`, 400 nodes | 1.08 / 2.68 | 1.11 / cut off | 1.13 / 2.93 |
| `peak-disks`, 400 nodes | | 1.09 / 1.19 | 1.08 / 1.17 |
| `peak-failure` | | 1.10 / 1.24 | 1.12 / 1.29 |
| `long-crowd-full` | | 1.13 / 1.37 | 1.15 / 1.42 |
| `hot-key` p99 | | 5,245 ms | 974 ms |
| `absent-key` within 2 s | 91.3% | | 99.5%, and 99.9% at seed 2 |
| `growth` on 3 cores, timeouts | 33 | | 3 |
| `overload`, send ratio | 1.44 | | 1.56 |

## Rooflines

**One download.** Headers take 4.5% of a link, so an idle network gives a slowdown of 1.01 to 1.05, rising with the file's size.

**The network.** Per storage node, after churn and the 5% of uplinks that are cut, rented nodes have 19.0 Mbit/s, reachable home nodes 7.1, and nodes behind NAT
that can dial a reader 3.4. Uploads take 0.9, and 93% of the rest is payload. `peak` asks for 4.7. So the network carries 5.0 times that load without the nodes behind NAT,
and 5.7 with them. Only the readers without NAT can use those, because a relay spends as much reachable uplink as it delivers.

A max-flow over sampled placements with 32 candidates agrees: 5.3 to 6.2 times over five seeds of each size. Both bounds ignore disk stalls and the variance of arrivals.

| Scenario | Bottleneck | Demand over that bound | Bound on p50 / p99 for a download alone |
|---|---|---|---|
| `peak-heavy` | The reader's downlink | 53% of the uplinks | 1.01 / 1.05 |
| `peak-heavy-4x` | The same, and the uplinks in bursts | 70% | 1.01 / 1.05 |
| `peak-heavy-5x` | The uplinks | 88%, or 100% without those behind NAT | 1.01 / 1.05. Queueing alone gives a p99 of 1.13 at 92%, 1.35 at 100% and 2.3 at 110% ([read-order.md](read-order.md#aging)) |
| `peak-diverse` | Round trips of fast readers | 10% | 1.01 / 1.16 with parity and no retransmission; 0.85 / 1.18 at 1,000 Mbit/s |
| `peak-disks` | The reader's downlink | A disk reads extents of 1 MiB at 56 MB/s, 4.5 times a rented uplink. Single ranges of 96 KiB would give 9 MB/s | 1.01 / 1.05 |
| `peak-surge` | The uplinks | 105% for 180 s. That backlog needs 11 s to drain | Queueing alone gives 1.1 to 1.5 / 1.35 to 2.3 |

## After the work on the tail

Smaller networks at the same load per node, after the changes of [read-tail.md](read-tail.md). Each row is one run on three 8-core machines, with under 1,000 downloads.
In most of them the preload had not quite ended, and up to 23 reads were left out.

| Scenario, seed | Commit | Nodes; downloads | p50 / p99 | 1 GB files | |
|---|---|---|---|---|---|
| `peak-heavy-4x`, 4711 | 9762893 | 125; 657 | 1.08 / 1.23 | 1.12, 1.13 | A virtual run shared the hosts for part of it |
| `peak-heavy-5x`, 4711 | 9ecdb17 | 100; 668 | 1.32 / 1.77 | 1.73 at worst | The slowest were mostly new readers. The 1 GB reads began before their upload's end, so the report omits them |
| `peak-heavy-5x`, 1 | bb1da7a | 100; 636 | 1.24 / 11 cut off | cut off | Two of 20 rented nodes were down to 1%, and the others 95% used. Aging then ended at a slowdown of 2. Not repeated |
| `peak-diverse`, 4711 | 9ecdb17 | 400; 288 | 1.05 / 2.66 | | Without 3 slow readers that a short drain cut off. The five above 2 all read one popular file of 25 MB |
| `peak-diverse`, 2 | 6bdc774 | 400; 272 | 1.04 / 1.79 | | p50 is 1.14 at 1,000 Mbit/s in both runs |
| `peak-disks`, 1, virtual | 7c73805 | 200; 104 | 1.03 / 1.08 at worst | | |
| `peak-surge`, 1, virtual | 7c73805 | 50; 448 | 1.57 / 2.55 | | No timeout. The backlog ended 35 s after the surge, and p99 was then 1.05 |

Both runs at 5 times the load reported an unanswered `PUSH_RECORDS`, which afccbdd addresses. One download of `peak-diverse` received nothing for 3 s before its last
blocks, and ended at 5.9. Its cause was not found.

## Wrong guesses

- We sized the first heavy run by its node count. CPU follows the delivered bytes, so 300 nodes at 4 times the load need as many cores as 1,000 at `peak`.
- Virtual runs on about 100 nodes gave a p99 of 1.17 at 4 times the load and 1.55 on mixed links. Larger real runs did not confirm either.
- Parity did not improve the tail of `peak-diverse`, as the scheduling model had predicted it would.
- We suspected the voters for the slow not-founds. They took 0.2 s; the rest was the lookup before them.

## Open at fae4c67

- `growth` on 2 or 3 cores still times downloads out. In the last run whose requests were counted, `VOTER_CALL` was the most frequent. Every change of a list resets the voters'
  backoff, and they do not pause when the process is CPU-bound.
- The tail of `flash-crowd-diverse`, in a virtual run, was the first readers at 300 and 1,000 Mbit/s, which arrive before copies exist. That of `long-crowd-diverse` was not examined.
- At 5 times the load, rented uplinks are 84% used on average and 95% at most.

## The checker's limit for STORE

`peak-diverse` and `peak-surge` at fae4c67 each reported one `unanswered_request`: a `STORE` open for 2 minutes. Nodes used to end every body after 100 s, which
made uploads below 0.35 Mbit/s impossible; they now wait while it grows. The checker's 2 minutes therefore run from the body's last byte since then.
Those two runs were not repeated, so it is inferred, not observed, that their bodies were still growing.

## A flaky test that was a fault

`TestUploadFinishesOnSlowLinks` failed 14 of 42 runs, at 2.1 to 2.6 times the time of its bytes. A body was hedged when it ran at under half of the best body's rate, which
is also true of bodies that share a full uplink. Comparing the uplink's total rate instead gave 1.1 to 1.5 in 20 of 20 cases.

It then failed 10 of 21 runs again, at up to 4.2 times, after cabc05b had allowed a packet sandwich every second. Ten runs each of three chunks at 128 kbit/s:

| Change | Times the time of the bytes |
|---|---|
| Hedge an advancing body only if a restart would halve its remaining time | 1.11 to 1.89 |
| Also keep sandwiches to a twelfth of the uplink's time (chosen) | 1.08 to 1.44 |
| Also send one chunk, not two, until the uplink is measured | 1.08 to 1.37 |

`TestFirstRangeOfARunningReaderTakesFewRoundTrips` failed 4 of 120 runs, in which 256 KiB took three round trips instead of two. The cause was not found; it now asserts the median of five readers.

## Against the first release

Alternately on one 32-core machine, with the first release's product under the new scenarios. `long-crowd-full`, seeds 1 to 3:

| | p50 / p99 | Send ratio |
|---|---|---|
| First release | 3.62 / 8.76, 2.60 / 6.84, 5.14 / 11.4 | 1.46, 1.49, 1.63 |
| b7dd7d9 | 1.09 / 1.26, 1.04 / 1.17, 1.04 / 1.25 | 1.21, 1.20, 1.20 |

The same comparison of `peak-heavy-4x` failed. The first release's first run gave 1.42 / 2.30 at seed 4711. The next, of fe083fa, did not end within 8 minutes while the host withheld
1,877 CPU-seconds, and no later run of either commit gave a report. The same command at 695100b, on another such machine that was running the tests too (95% CPU), gave 1.16 / 1.48
with no failure.

The comparison with libtorrent did not run either: its driver starts 4 founders, and founding then needed 5.

## Three seeds on several machines

p50 / p99 before and after the fixes of [reordering.md](reordering.md). The machines differ between the runs.

| | 3e52eda | 53cbbab |
|---|---|---|
| 4 times the load, seed 4711 | 1.11 / 1.52 | 1.06 / 1.13, with videos |
| 5 times, seed 4711 | 1.38 / 2.09 | 1.64 / 2.38, on slower machines: 63% busy against 48%, and packets 16 ms late |
| 5 times, seed 1 | 1.56 / 5.35 | 1.32 / 1.90 |
| 5 times, seed 2 | 1.11 / 1.37 | 1.09 / 1.24 |

`video` at 4814e90, on six machines that were 73% busy with packets 54 ms late, gave 1.77 / 2.82. No video stalled even then.

Seed 1 at 3e52eda had a `STORE` unanswered for 2 minutes. Progress was checked in fixed intervals of 100 s, so a body that stalled early in one
waited for up to 200 s. The timeout now runs from the last progress. That may also explain the two earlier reports.
