# Congestion control

## Problem

A holder sends a few ranges to a reader that it has never met, at 3% random loss. Loss cannot be the
signal, and there is no time for slow start. Yet the holder is somebody's home link, its uplink can fall
from 100 to 1 Mbit/s at any moment, and admission control needs to know its rate.

All figures are from the real endpoint over emulated links in virtual time (`go test
./internal/transport -v -sweep -run Sweep`). The *swarm* is the transport's share of the peak workload:
ten 50 Mbit/s readers each keep 1.4 MB outstanding at 12 holders, and move to a new holder every
megabyte. Runs are not exactly repeatable, because probe times and skipped numbers are random. Figures
of intermediate versions are single runs.

## Controllers and start-up

`Controls.Controller` keeps all three.

| | `reno` | `session-model` | `model` (chosen) |
|---|---|---|---|
| Start of a session | 10 packets, slow start | 10 packets per RTT, probes at 4× | the node's measured uplink |
| 100 Mbit/s, 100 ms, 3% loss: of the loss-adjusted link | 1% | 96% (median cell) | 96% |
| Worst cell of the sweep | under 1% | 77% | 90% |
| 16 KiB on a new session, p50 | not run | 0.28 s | 0.20 s |
| 256 KiB, p50 / p99 | not run | 0.71 / 1.00 s | 0.32 / 0.70 s |
| 4 MiB, p50 / p99 | not run | 1.23 / 1.53 s | 0.66 / 0.94 s |
| Swarm, 100 holders: goodput of 46.6 possible | 10.2 Mbit/s | 44.5 | 45.4-46.2 |
| Swarm: range p99 | 4.9 s | 1.27 s | 1.04 s |
| Swarm: holders' queue p95 | 14 ms | 72 ms | 29-32 ms |

A node that has just restarted knows nothing about its uplink either: its first 4 MiB take 0.79 s.
BBR itself is compared in [transport-choice.md](transport-choice.md).

On a fifth of `peak` (`peak-small`, 200 node processes, 82 downloads in 40 s, seed 1, run alternately), the
two model-based controllers are closer than on short transfers, because files of 20 MB and more hide
the start of each session. They were not compared at 1,000 nodes.

| | `reno` (one run) | `session-model` | `model` |
|---|---|---|---|
| Slowdown p50 | 2.94 | 1.086, 1.090 | 1.065, 1.074 |
| Worst slowdown | 16% unfinished | 1.21, 1.23 | 1.17, 1.15 |
| Send ratio | 1.59 | 1.169, 1.172 | 1.180, 1.181 |

## Why not BBR as it is

- BBR's delivery-rate samples belong to one flow. We group packets by *send* time, which adds up across
  sessions with different round-trip times.
- Its maximum filter forgets after ten rounds. Ours is lowered only by evidence, so a node that is idle
  or serves small replies keeps its estimate.
- Its probe adds a quarter of an RTT to the queue. Ours adds about 10 ms at any RTT, and grows only after
  it has succeeded.
- The round-trip time includes the reader's upstream queue. One-way delay does not.

## What each change gained

| Fault | Change | Before | After |
|---|---|---|---|
| ACKs name packets at any position in a burst, which looked like 10-20% stretch | Measure delay against the pacing schedule, clamped at zero; weigh short intervals double; learn random loss only at a short queue (one step) | queue p95 92 ms at 5 Mbit/s, 400 ms | under 30 ms |
| The first probe was spent on the handshake's flight | Probe only with a backlog, and end a probe at a gap | restarted node, 4 MiB: p50 1.13 s, p99 2.77 s | 0.78, 1.06 s |
| At a very low estimate no interval had enough packets, so it never rose | An interval lasts until it is usable | one burst-loss cell at 0.1% | above 93% |
| Each failed probe cost a competing Cubic flow a packet | Double the pause between failed probes, up to 2-3 s | Cubic got 3-57% of the link | 11-69% |
| Bursts took half of a 20 ms queue | A quarter of the measured depth | Cubic at 40 Mbit/s, 100 ms: 11-19% | 23-31% |
| Busy readers pulled the estimate down to their share | The `shared` bit in ACKs, with discounted samples | swarm: median estimate 67% of the uplink | exact to 20 Mbit/s; 30 for faster links |
| Latecomers to a full queue learned 18% as random loss | Cap it at 11%; treat excess loss at a shared downlink as overflow | 40 senders, one reader: send ratio 1.47 | 1.20-1.30 |
| 15 ms intervals were as short as the jitter | At least 30 ms | 100 Mbit/s, 10 ms, 10 ms jitter: 81-85% | 92-94% |

Estimates above 30 Mbit/s behind busy readers come from `headroom.go`; see
[download-scheduler.md](download-scheduler.md).

## Faults that virtual time hid

- **A descheduled process looks like a slow link.** On an overloaded host, 14 of 60 nodes fell to 0.3-0.6
  Mbit/s. We first guessed timestamp noise during transfers and designed a noise filter. The trace showed
  something else: every fall was a node's *first* estimate, taken from 8 to 14 small control packets with
  one late ACK. Few bytes cannot have caused a queue, so they are no longer evidence.
- **On a short path, an interval is acknowledged before it ends.** Its result was never read, and the
  probe timed out after 1.5 s. The worst of 40 loopback runs of 50 MB went from 28 to 107 MB/s.
- **A late timer ended an interval with every packet;** see [transport-choice.md](transport-choice.md).

## The queue of a saturated holder

With 20 holders for ten readers, the queue's p95 was 96-121 ms against a goal of 30. Each new session takes
the standing queue for its base delay, so the least delay over all sessions shows none, and `headroom.go`
kept raising the estimate. On `peak`, 100 Mbit/s holders sent up to 130. Three remedies failed: no increase
within 400 ms of a drain (100 ms), a forced drain every 600 ms (80 ms), and no increase while loss is
elevated (92 ms).

*Changes* of delay need no base. `growth.go` sums their mean over the sessions, drains when the sum is too
large, and starts again from zero, so an error cannot accumulate. Seeds 1 and 2:

| Epoch, growth that starts a drain, drained multiple | Queue p95 | Goodput, Mbit/s | Range p99 |
|---|---|---|---|
| Off | 96, 113 ms | 35.9, 36.0 | 1.42, 1.36 s |
| 100 ms, 20 ms, 1.5 | 42, 42 | 36.0, 37.4 | 1.18, 1.26 |
| 50 ms, 20 ms, 1.5 | 38, 36 | 36.1, 37.3 | 1.31, 1.28 |
| 50 ms, 12 ms, 1.5 | 27, 38 | 36.2, 36.5 | 1.21, 1.23 |
| 50 ms, 12 ms, 2 | 38, 27 | 35.5, 36.3 | 1.18, 1.23 |
| 50 ms, 8 ms, 1.5, one session suffices | 28, 22 | 35.5, 35.7 | 1.19, 1.23 |

We first took the fifth row. On `peak` it was a disaster: the real scheduler makes the readers' own queues
swing, each swing drained the holder and lowered its estimate, and 100 Mbit/s holders fell to 20-60. In
virtual time, with 600 nodes, no caches and 20% of the nodes overloaded:

| | Slowdown p50 | p95 | p99 (third worst) |
|---|---|---|---|
| Off, two runs | 1.099, 1.100 | 1.19, 1.18 | 1.31, 1.34 |
| 50 ms, 12 ms, 2 | 1.234 | 1.50 | 1.92 |
| 100 ms, 25 ms, 1.5, no fine step | 1.112 | 1.21 | 1.45 |
| 50 ms, 12 ms, 2, home links only | 1.102 | 1.25 | 1.46 |
| 50 ms, 20 ms, 1.5, home links only (chosen), two runs | 1.105, 1.108 | 1.19, 1.29 | 1.29, 1.53 |

A rented server has no other users to be polite to, so `--always-on` turns the mechanism off. On home links
it probably still costs a little where they are a chunk's last holders; we accept that for a queue p95 of
36-52 ms in place of 96-113. With 100 holders it is 23-25 ms in place of 30-32. These percentiles are over
packets, and so favor fast holders: those of 5 and 10 Mbit/s remain at 30-70 ms.

## What is not solved

- **Slow holders that short flows keep saturated** still exceed 30 ms of queue at p95; see above.
- **Cubic behind a queue of 20 ms at 100 ms RTT** keeps 14-24% of the link, where the goal is 24%. It
  regains its window too slowly after each loss. With 50 ms of queue or more it keeps 31-73%.
- **One reader cannot tell us that the uplink fell.** Its session slows down within a second, but `Load`
  changes only when a second session agrees, which takes 0.4-0.7 s once there is one. The way back up
  takes 1.6-3.3 s. We chose this because a single slow reader is common and must not make a node reject
  everyone.
