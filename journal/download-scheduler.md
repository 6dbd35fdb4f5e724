# The download scheduler

## The problem

A reader with 50 Mbit/s fetches from holders whose uplinks range from 1 to 100 Mbit/s, which other
readers share. Asking too little leaves the downlink idle. Asking too much overflows its queue, and
the retransmissions count against a send ratio of 1.2, of which headers and loss already take 1.075.

## The choice

One scheduler per node owns the downlink. Each outstanding byte is charged one byte per round trip to
its holder, and the sum is kept at a gain times the measured capacity. The gain rises while the link is
not full and falls while it is, without measuring the queue. That was not enough (link-estimates.md).

## The loop

Each row is one run of a shortened `peak`: 1,000 nodes on twelve 8-core machines that were 48% busy,
20-30 s of warm-up, 45-50 s measured, a 3 GB catalog and no 1 GB file. With about 360 downloads, p99 is
the fourth worst. The seed changes in the fifth row, so only rows with one seed can be compared.

| Seed | Change | p99 slowdown | Where the slowest downloads lost their time |
|---|---|---|---|
| 1 | Holders push copies of hot chunks | 4.48 | All in one popular chunk, whose only fast holders ran version 1 and cannot push |
| 1 | Starved readers ask one of the 20 closest nodes to cache the chunk | 4.62 | None of the 20 was both fast and new enough |
| 1 | They ask the closest always-on node of version 3 | 3.30 | Its own fetch took 25-38 s, behind the readers |
| 1 | A copy has priority on its holder's uplink for a fixed time | 2.58 | The priority expired before the copy was done |
| 2 | The priority lasts for the copy's bytes | 1.41 | Send ratio 1.231: readers' queues overflowed |
| 2 | Gain floor 0.5, late ranges count against the budget, hot threshold 150 ms | 1.30 | Send ratio 1.193. The three were not measured apart. |

The full-length `peak` is worse than the last row: p99 1.72-1.75 on three seeds, on slower machines. What
remains is at the end of files of 20-50 MB, where the slowest 1% lose about 0.75 of their ideal time; see below.

The first run of all, on 200 nodes, gave p50 1.14, p99 1.91 and a send ratio of 1.39.

## Changes measured by themselves

| Change | Effect |
|---|---|
| Relayed holders are used only when direct ones leave the downlink idle | Send ratio from about 1.3 to 1.16-1.18 (140 nodes) |
| An allowance for the reader's downlink in each delay sample | Median estimate of a 100 Mbit/s uplink from 33 to 44 Mbit/s |
| Judging a fast uplink by the delay that all its sessions share | From 44 to about 50 Mbit/s. It raised the queue delay of a saturated holder from 56 to 100 ms at p95. |
| Lowering the gain by 0.03 a step instead of 0.05 | 2-3% of packets dropped at readers' queues on `peak`. Rejected. |
| Holding the gain between 94% and 98% of capacity | `lossy-transfer` 88.9% against 89.2-89.5% without it: no gain |
| Lowering it by 0.025 or 0.0125 a step | `lossy-transfer` 92.6% and 92.8%. The one run on a fifth of `peak` was worse, but on a busier host, so it shows nothing. |
| Lowering it by 0.025 a step only after 15 s of transfer (chosen) | `lossy-transfer` 91.8-92.0% on three seeds |

## Wrong guesses

- **That slow home holders make the tail.** It came from fast holders that underestimated their own
  uplinks and were shared by many readers. A busy downlink spreads every burst out to some 30 Mbit/s, so
  the spacing of ACKs cannot measure a faster uplink.
- **That a busy host only adds delay.** On six machines at 94% CPU, 29% of downloads succeeded. A late
  wakeup looked like a queue, estimates collapsed, and hedges added load. Kernel receive timestamps, a
  floor under the estimate and rationed hedges were added together. That did not cure it: later, on hosts
  91-98% busy, 43-74% succeeded. cpu-overload.md has the remedy.

## The tail at the end of the file

These runs are in virtual time, with 600 nodes, 6 arrivals a second, a 2 GB catalog and 45 s measured.
Each has 240-280 downloads, so p99 is the third worst. A log of every range request showed the cause at
once: in each of the twelve slowest downloads of seed 1, one chunk had no healthy always-on holder. The
link was full until all other chunks were done, and then carried 1-3 Mbit/s for up to 10 s. Seeds 2 and 3
had no such chunk, and a p99 of 1.19 and 1.21.

| Change, each on top of the last | Seed 1: p95, p99, worst | No caches and 20% overloaded, seed 2 |
|---|---|---|
| None | 1.35, 2.16, 2.33 | |
| Three always-on holders (placement.md) | 1.15, 1.52, 1.67 | |
| A lagging chunk uses its NAT holder at once; other chunks spare slow holders, and start with 3 sources | 1.26, 1.60, 1.63 | |
| Eight always-on candidates (placement.md) | 1.14, 1.17, 1.23 | 1.28, 1.70, 7.35 |
| Deferrable ranges, and always-on relays | 1.13, 1.17, 1.21 | 1.19, 1.63, 1.77 |
| A stalling disk reads whole chunks ahead | | 1.19, 1.31, 1.37 |

The last two rows also include changes to uploads and to hot chunks that landed in between. The third
row shows no gain by itself: seed 1's tail was then one saturated holder, which no scheduling can help.
It stays because NAT holders were first asked 7-15 s into a download, and because the later rows need to
know which chunks lag.

- **Deferrable ranges.** Three holders at 1 Mbit/s gave the one reader that depended on them 0.8 Mbit/s
  in all. The rest went to the first blocks of readers that had fast holders too, and a newcomer was
  admitted first. A reader now says when it can wait.
- **Reading ahead.** A 100 Mbit/s holder whose disk stalled half of the time delivered 2 Mbit/s, since each
  stall shrank the reader's window.

What remains is physical. In seed 3 of `peak-cold` (1,000 nodes), all three always-on holders of one chunk
are at 1 Mbit/s for a minute while the other two do not answer, and eleven readers need 46 MB from them.

## Real runs got slower

In `peak-cold` with real processes, the median chunk takes 42 requests at the start and 78 after 210 s, at the
same byte rate, and rejections grow fivefold. In virtual time it stays at 37. The busiest holders' estimates of
their uplinks stay near 80 Mbit/s throughout. On 100 real nodes, however, the estimates of nearly all rented
nodes fell together, to 5-15 Mbit/s, when another program saturated the host for some seconds. Below 18 Mbit/s
only a probe raises an estimate, a probe needs a backlog, and readers give none to a holder that they take for
slow. After a real spell at 1 Mbit/s, recovery to 18 takes 3 to 29 s. So we suspect that every stall of the host
removes some lightly loaded holders for a while. Two remedies failed:

| Change | Result |
|---|---|
| An idle always-on node offers readers three times a low estimate | Recovery takes as long as before (virtual time, two seeds) |
| Delay alone cannot take an always-on node below half of its peak | Estimates still fall, presumably through losses at the readers' queues. Requests per chunk: 48, 43, 54 against 47, 39, 56 (100 real nodes, side by side on a busy host). |

The cause turned out to be in the reader: see link-estimates.md.

## After a crash

In `peak-failure`, p90 is 1.3-1.4 and p99 near 5. In seed 1 the sixteen slowest downloads all waited for one chunk, and
in seed 2 for six, of which five lay in one neighborhood. They had hundreds of rejections each and ended together, which
fits a first copy that crawls out of a slow survivor; we did not trace these runs. In virtual time we did, and found a
sole live holder at 1 Mbit/s, and a reader that looked up each dead holder every second (idle-cost.md).

Later we logged the sources of every lagging fetch, in virtual time with 300 nodes of which 30% crash. Placement
varies between runs of one seed, so only the runs in which the same chunk was left on the same holder compare.

| Sole holder | What we saw | Change | Worst slowdown |
|---|---|---|---|
| 5 Mbit/s behind strict NAT | All readers and the copy stayed with one slow relay, and got 0.2 Mbit/s each while the holder was idle | Replace a relay that delivers under 40% of the holder's spare rate, and try again for a direct session | 6.2 and 7.2 before; 2.8 and 3.2 after |
| Cut to 1 Mbit/s, with two chunks of one file | Three copies and the rejections of 40 readers shared the uplink. The two chunks alone need 68 s; they took 96. | Redirect for up to 2 s instead of 0.6 s | 10.3 and 11.1 before; 11.0 after. Rejected. |
| 10 Mbit/s, version 2 (real processes) | Each reader had been refused by different nodes, and asked a different one to pull. None had two reports. | A refusal expires after 2 s | No gain shown: the case did not occur again in virtual time |

## Striping

Seed 1, in the same setting, after the fourth row:

| | p50 | p90 | p99 | Worst | Send ratio |
|---|---|---|---|---|---|
| Several holders for each chunk (chosen) | 1.085 | 1.12 | 1.17 | 1.23 | 1.175 |
| One holder at a time (`DisableStriping`) | 1.101 | 1.23 | 2.56 | 6.84 | 1.115 |

The second run is of a later commit, whose uploads cost less. The first-request parallelism, the hedge delay
and the table's width are compared in kademlia.md.
