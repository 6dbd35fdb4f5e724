# Reordered packets

## Problem

`flash-crowd-diverse` at full size had a p99 of 6.3, 4.0 and 4.5 on eight machines. We suspected that uplinks were measured
wrongly, or gossiped late, while 1,000 nodes joined. That was wrong. On one machine nine measurements in ten were within 1%,
also with the same 50 s of setup. On eight, busy nodes of 1,000 Mbit/s estimated 360 to 780, and still got the copies.

Slow readers came throughout the crowd, and stayed near 10 Mbit/s beside idle sources. There were two faults:

- **The testbed turned varying delay into reordering.** A datagram's delay is relative to its frame's arrival, so a frame
  that was late was overtaken. The emulator now keeps each sender's order, except for `reorder`.
- **Readers counted a reordered packet as lost**, and took that for a policer. A late packet now takes its count back.

Seed 1, 1,000 nodes, one run a row. Jitter of 6 ms on every link stands in for the real network.

| Run | p50 / p90 / p99 | Send ratio |
|---|---|---|
| Eight machines | 1.16 / 2.71 / 6.34 | 1.201 |
| Virtual time | 1.03 / 1.23 / 1.64 | 1.228 |
| Real processes on one machine | 1.05 / 1.35 / 1.90 | 1.240 |
| The same, with the eight machines' setup | 1.04 / 1.34 / 1.82 | 1.231 |
| One machine with jitter | 1.11 / 1.96 / 4.06 | 1.206 |
| With jitter and the readers' change | 1.09 / 1.57 / 2.64 | 1.267 |
| With jitter and both changes | 1.06 / 1.41 / 2.21 | 1.248 |

We did not count reordered packets on the eight machines, so that cause is inferred from the readers' rates. Every earlier run on
several machines had both faults.

## What remains

One interval of heavy loss at the start of a download still costs a fast reader about 2 s. A gap that is open when the interval
ends can cause it, and probably so can a holder whose uplink has collapsed. Loss would have to be common to several sources,
as the queue must be. We did not build that.
