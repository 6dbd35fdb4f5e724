# One owner for the uplink estimate

## Problem

Five mechanisms wrote the estimate, two of them only above 17.6 Mbit/s, and one assumed that readers have 32 Mbit/s.
Three readers at 1 Mbit/s, each with one block open at 8 holders with unlimited uplinks, took a fast reader's 16 MiB from
0.34 s to 162 s. (That run already had retransmissions first, which made it worse; see below.) A lightly used uplink of
100 Mbit/s was estimated at 37 to 42. A 128 kbit/s uplink sent 2.39 bytes per byte.

All figures are from `internal/transport` in virtual time, and single runs unless several are given.

## Design

`estimator` owns the capacity, and detectors return evidence. We kept the intervals for a session that is alone, since
they are precise there. For several sessions only what they have in common lowers the estimate.

## Slow readers or a slow uplink

Eight readers at 1 Mbit/s look the same to a holder as its own uplink at 1 Mbit/s. The rows build on each other. Times
are the fast reader's, over 3, 8 and 24 slow readers, cut off at 10 s; alone it takes 0.36 s.

| Rule | Fast reader | A real fall to 1 Mbit/s is found in |
|---|---|---|
| Loss in several sessions lowers the estimate | minutes | 0.8 s to over 20 s |
| A new session tests a lowered estimate with a train of 5 packets | 10 s | 0.8 to 3.7 s |
| Retransmissions count against the rotation's share | 6 to 10 s | 0.8 to 3.5 s |
| A session counts only if its packets arrive at about the total rate | 0.7 to 10 s | 0.8 to 3.5 s |
| The delays must also be uniform | 0.36 to 10 s | 0.8 to 15 s |
| Instead: a sandwich probe can refute a fall | 10 s | 0.7 to 1.2 s |
| A fall needs a sandwich that confirms it, or four that are lost (chosen; 6 seeds) | 0.36 to 0.40 s | 0.9 to 2.1 s |

Every passive statistic traded one column for the other. The sandwich needs no base delay, and a reader's queue does not
affect it. It failed as a mere veto because the fall came before its result. The old code found a fall in 0.4 to 2.0 s,
so that is the cost. The final code takes 1.2 to 1.9 s. The way back up takes 0.1 to 1.1 s, against 1.9 s to over 20 s.

## Measuring at the start

A node sends packet trains to a few peers. `TestSweepSwarm`, seed 1, 100 holders of 5, 10, 20, 40 and 100 Mbit/s:

| | Median estimates | Queue p95 | With 20 saturated holders: goodput; queue p95 |
|---|---|---|---|
| Before | 5.0, 9.9, 20, 34, 37 | 29 ms | 36.6 Mbit/s; 34 ms |
| New detectors alone | 4.7, 10, 23, 32, 32 | 34 ms | 36.7; 50 ms |
| With the measurement, and headroom only from sessions older than 700 ms | 4.9, 8.6, 20, 39, 97 | 14 ms | 36.8; 29 ms |

On 60 nodes at 4 times the peak load, the estimator and the measured weights together took the slowdown from 1.15 / 1.32
to 1.12 / 1.25 (86 downloads). We did not measure them apart, nor what a longer wait before seeding would gain.

## The sweep

| `-sweep`, seed 1 | Before | Final code |
|---|---|---|
| 96 paths: efficiency, median and worst | 0.960, 0.936 | 0.960, 0.919 |
| Their queue p95, median and worst | 8, 38 ms | 8, 58 ms |
| A competing Cubic flow's share, mean and worst of 24 | 0.47, 0.14 | 0.47, 0.14 |
| 20 saturated holders: goodput; queue p95 | 36.6 Mbit/s; 34 ms | 37.2; 9 ms |
| 40 holders into one downlink: send ratio | 1.26 | 1.20 |

## Faults on the way

- **Retransmissions went first without limit.** Readers with overflowing downlinks then took every turn.
- **The floor against timing noise could raise the estimate.** Each failed probe on a 128 kbit/s link counted as a
  success, up to 1 Mbit/s. A floor now only limits a fall.
- **A crowd's readers overflow together.** Holders fell from 99 to about 55 Mbit/s, and 60% of all packets were sent at an
  estimate below 80. Ignoring loss that spares the undelayed sessions took a flash crowd from 1.46 / 1.75 to 1.30 / 1.60.
- **Then they rose too far:** a third of the packets were sent at over 108 Mbit/s. Evidence from shared downlinks now
  stops at 8% above the nominal rate.

`Controls.Controller = "session-model"` is removed; [transport-congestion-control.md](transport-congestion-control.md) has its results.

## The sweep's worst cell is noise

Runs with one seed differ. Over five runs, e0607f3's worst efficiency was 91.4 to 93.6%, and its worst queue p95 36 to 60 ms. The code
above gave 94.4% and 31 ms when we ran it again. So the fall to 91.9% and 58 ms was no change, and we left the estimator of a single session alone.

## Busy readers' queues

At 5 times the load (40 nodes, virtual time), uplinks that always had work did not run full. Readers keep a queue of 35 ms, and a holder with
two or three of them took it for its own. Jitter of 2 to 40 ms on all sessions of a holder with 16 readers cost nothing (`TestSweepSaturatedUplink`).

| Sent, as a share of the uplink | 5 Mbit/s | 10 | 20 | 40 | 100 |
|---|---|---|---|---|---|
| Before | 0.80 | 0.82 | 0.85 | 0.88 | 0.94 |
| 35 ms of a shared session's delay are no standing queue | 0.86 | 0.85 | 0.88 | 0.97 | 0.96 |
| And the shared queue's limit is higher with few sessions (chosen) | 0.93 | 0.94 | 0.95 | 0.95 | 0.94 |

The slowdown of those 52 downloads did not change: 1.09 / 1.33. We did not measure what this costs a competing flow; the sweep's has a single reader.
