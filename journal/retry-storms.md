# Retries in an overload

## Problem

`overload` sent 1.73 to 1.92 bytes per byte delivered, against the limit of 1.5. We counted every datagram by
its cause, in a temporary build. Seed 2 delivers 377 MB, and has the highest ratio. Megabytes, without the bodies of
uploads and repair:

| Cause | CPU phase, 5-20 s | Disk phase, 20-40 s | Uplink phase, 40-55 s | Whole run | After | Floor |
|---|---|---|---|---|---|---|
| Repeated initiations | 101 | 0.3 | 0.4 | 102 | 10 | 1 |
| First initiations | 38 | 2 | 1 | 43 | 24 | 14 |
| Ranges, with packet headers | 47 | 191 | 54 | 461 | 424 | 382 |
| Of those, the second hop of a relay | 4 | 32 | 3 | 45 | 28 | 0 |
| Of those, blocks received twice | 1 | 5 | 1 | 13 | | 0 |
| Retransmitted ranges | 2 | 7 | 10 | 25 | | 12 |
| Chunks under 2 KiB | 20 | 0.4 | 0.3 | 21 | | 12 |
| `PEERS` | 12 | 2 | 3 | 18 | 10 | 1 |
| `GET` and its duplicates, rejections, Busy | 8 | 6 | 6 | 22 | | 3 |
| ACKs, handshake responses, probes, maintenance | | | | 35 | | 8 |
| Sum | | | | 727 | 544 | 433 |

The floor is computed, not measured. It has one holder for each read, 3% loss, and a new session for nine in ten of
the 9,800 reads of 1 KiB. Such a read takes 2.85 kB: an initiation of 1,260 bytes, an answer of 1,400, and three small
packets. The floor is a ratio of 1.15, so the limit can be met.

## Changes

Real processes on 5 cores, seed 2, one run a row, each on top of the last kept one. Other work shared the host, and
one build varies by about 0.03, so the bytes say more than the ratio.

| Change | Ratio | What it saved |
|---|---|---|
| None | 1.93 | |
| A budget for repeated initiations, and a pause after 3 Busy | 1.71 | 91 MB of initiations |
| One route search for all fetches, none for a slow holder; a hinted fetch sends one probe, not three | 1.64 | `FIND_NODE` from 27,000 to 8,000 |
| Heavy loss lowers the uplink estimate; one request per key to a rejecting holder; no relay that serves the chunk itself; dials one at a time | 1.56 | 10 MB of retransmissions; rejections from 34,000 to 18,000. See the deadlock below. |
| A handshake subtracts 1 from the Busy count and no longer halves it; no repeats during the backoff; first hedge budget from 256 to 32 KiB | 1.51 | 6 MB of initiations, 3 MB of duplicates |
| One probe at a time once three are unanswered; retry budget from 4 to 3 | 1.48-1.51 | 5 MB of initiations |
| A budget for relayed blocks, alone | 1.48 | 6 MB |
| Busy replicas stay in a hint that has only a relayed source, alone | 1.51 | Nothing |
| Both | 1.44 | 12-16 MB |

Two of these were faults outside overloads too:

- **The uplink model missed a collapse under short flows.** A node whose uplink fell to 125 kB/s sent 2,200-3,200 kB/s for
  6 s, and another 400 kB/s for 12 s. With most packets lost, sessions look silent, so their losses are discarded
  as an outage, and few intervals resolve. Estimates of busy nodes now fall within 2 s.
- **A reader stayed with a relay.** A holder behind NAT has no records, and names no other replica. Each fetch that it
  served renewed a hint that had only this holder.

## Results

Seeds 1, 2 and 3. "The core changes" are those above without the relay budget and the hints. The first two rows ran side by
side, on 5 cores each; the others ran later, on 4 to 6. No run includes the changes for crowds in 954c308 and 2c1ec02.

| `overload` | Send ratio | p50 of the CPU phase's reads | p50 of the uplink phase's reads |
|---|---|---|---|
| Before (9def837) | 1.78, 1.92, 1.74 | 4.3, 4.7, 4.9 s | 14.0, 11.0, 9.5 s |
| The core changes | 1.42, 1.51, 1.44 | 2.6, 3.7, 3.6 s | 17.2, 9.0, 11.3 s |
| With the relay budget and the hints | 1.41, 1.44, 1.40 | 2.4, 2.6, 2.5 s | 13.9, 7.9, 10.3 s |
| With the exception for hot chunks (chosen) | 1.41, 1.47, 1.41 | 3.1, 3.3, 3.4 s | 8.3, 8.4, 8.8 s |

The relay budget costs time: in seed 2, the median read of the disk phase takes 7.0-7.3 s instead of 6.4-6.7.

In virtual time, with 300 nodes ([settings](baseline.md#against-the-current-code)), and without the exception for hot chunks:

| `peak` | Slowdown p99 | Send ratio | Lookup p99 | New reader's lookup p99 |
|---|---|---|---|---|
| Before | 1.143, 1.141, 1.152 | 1.144, 1.140, 1.119 | 244, 246, 315 ms | 426, 403, 543 ms |
| After | 1.141, 1.136, 1.165 | 1.142, 1.140, 1.117 | 242, 241, 248 ms | 423, 399, 600 ms |

`flash-crowd` (300 nodes, virtual time, seed 1, the core changes) has a p99 of 3.95 against 4.19, and a send ratio of
1.23 against 1.27. In `hot-key-departures` (virtual time, seed 1), the p99 after the readers exit rose from 886 to 1,385 ms.
With hot chunks excepted from the rule for three unanswered probes, it is 417 ms, and the send ratio 1.70 against 2.12.

## What failed

| Option | Outcome |
|---|---|
| Relays only after 600 ms without progress | A deadlock: a ready relayed holder counted as progress, and as a source. 28% of the disk phase's reads timed out. The time now runs from the last direct block, and an unused relay is no source. |
| 1.5 s instead of 600 ms, also restarted when a fetch leaves its leader | 40 MB relayed, as before. Disks stall for longer, and the hints hid the direct holders. |
| Hedge a probe after 1.5 times the holder's last answer time | 17,100 small answers against 15,300 |
| Ask no other nodes while a replica is rejecting | 19,900 `PEERS` against 17,800. Reports of starvation may be what remains; we did not count them. |

A relay that has the chunk could answer a relayed `GET` itself. We did not try it: checks of replicas go through relays too.

## Two limits that caused timeouts

A review found these, in virtual time. The results above predate both bounds.

| Limit | Case | 345d800 | Unbounded | Bounded |
|---|---|---|---|---|
| One probe at a time, now only for a quarter of the timeout | The holder is the last of 20 peers, and the others are cut off | 5-8 s | Timeout | 12-16 s |
| The backoff after Busy, now at most 5 s for each dial | A call to an idle peer, while 20 busy ones are being retried | 0.1 s | 37-44 s | Under 6 s |

The rule of one request per key remembers one key for each peer. With 8 fetches of each of two keys, a rejecting
holder still has 8 requests of one key open. A set of keys has not been tried.

## `growth` on too few cores

With 5 cores, `growth` uses 2.1 on average and 4.4 during the drains. Each row is runs side by side. The host's speed
changed between rows by more than any change did. The figures are `lost_after_ack`.

| Cores, seed | Before | The core changes | Those, and readers that adapt to late holders |
|---|---|---|---|
| 3, 3 | 83 | 70 | 107 (a) |
| 3, 3 | 0, p99 slowdown 12.0 | 0, 4.6 | 0, 4.3 (b) |
| 2, 1 | 48 | 76 | 36 (b) |
| 2, 2 | 215 | 98 | 60 (c) |
| 2, 3 | 945 | 868 | 875 (c) |
| 2, 1 | | 736 | 765 (c) |
| 2, 2 | | 672 | 859 (c) |

A further run on 3 cores with the core changes, beside unit tests, lost 200.

(a) `DATA` carries the holder's timeout margin, and the reader asks it for ranges of 8 blocks and hedges later. (b) Also,
a late holder's pacer makes up for 48 ms, not 8. (c) Also, the reader asks no other nodes meanwhile. This lowers the
number of range requests by up to a third, but not the losses. It is in 74e433c, and was removed again.

So the retry storm was a wrong guess for the cause. Removing part of it lowers the send ratio in every row, and does not
reliably lower the losses. The five founders need 13 ms of CPU per MB, so the demand of 15 MB/s needs 4% of a core from
each. They get less while a hundred nodes drain, and arrivals are open-loop. In the worst runs, the testbed's runner
takes no sample for 40 s. What could help is cheaper joins and drains: `NEIGHBOR` is half of all requests even on 5 cores.
