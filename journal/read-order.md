# The order of reads at a holder

## Problem

Holders shared their uplinks fairly, and rejected every read behind 250 ms of backlog. At 4 times the peak load, a third of
the downloads timed out on holders that only rejected.

## Orders

`peak-heavy` in virtual time with `scale=0.2`, seed 2, no uploads, one run a cell. Sizes are before scaling. The deadline was
computed at the holder, as a download's start plus its size over the readers' true downlink.

| Slowdown | Fewest remaining bytes | Earliest deadline | Fair sharing |
|---|---|---|---|
| 4.3 times the load, 50 nodes, 282 downloads: p50 / p99 | 1.10 / 1.89 | 1.12 / 1.59 | 1.33 / 2.60 |
| Its two reads of a 1 GB file | 1.21, 1.35 | 1.11, 1.17 | 1.30, 1.31 |
| 4.8 times, 60 nodes, 222 downloads: p50 / p99 | 1.10 / 1.83 | 1.12 / 1.61 | 1.19 / 4.31 |
| The slowest read of its largest file, of 149 MB | 2.43 | 1.64 | 2.23 |

Both priorities beat fair sharing, and cost 1 GB files no more than it does. The deadline has the better tail here, but the
comparison flatters it: all readers had one known link. A real reader has only an estimate, which falls when it is served less,
and that has starved a reader before.

Each alternative replaces `Get.RemainingBytes` at the top of `handleGet`: by a constant, or by the deadline in milliseconds.

## Aging

Holders still serve the lowest stated value, but a reader now divides its remaining bytes by a power of its slowdown so far
([reading.md](../docs/reading.md#scheduling)). That uses the downlink's capacity, but only to raise a priority, so a low estimate cannot starve a reader.

One virtual run each, just beyond the network's capacity: `peak-heavy-5x` at seed 2 with `nodes.count=50 downloads.rate=2.25 catalog.size=2500MB
timing.warm_up=15s timing.measure=170s timing.max_drain=400s`, which is 5.9 times the load. All 404 downloads succeeded in each.

| Slowdown | Aged (chosen) | Fewest remaining bytes | Earliest deadline, true downlink | Fair sharing |
|---|---|---|---|---|
| p50 / p99 | 1.27 / **2.25** | **1.09** / 3.21 | 1.20 / 2.62 | 1.77 / 4.44 |
| Mean | 1.35 | 1.27 | 1.40 | 1.95 |
| p99 of files of 20-50 MB; of 100-300 MB | 1.65; 2.38 | 1.22; 3.78 | 2.85; 2.29 | 4.58; 3.45 |
| Two 1 GB files | 1.78, 2.06 | 1.64, 2.13 | **1.41, 1.63** | 1.60, 1.87 |

So aging buys the tail with the median, and only while the network is nearly full. Deadlines are best for 1 GB files, at the cost of small ones.

The constants come from a fluid model: one pooled uplink, a quarter of it shared fairly, and the arrivals and sizes of `peak-heavy` for 300 s.
Cells are p50 / p99; the slower 1 GB file, as means of 8 seeds.

| Demand over capacity | 1.0 | 1.1 | 2 |
|---|---|---|---|
| Fewest remaining bytes | 1.06 / 1.51; 1.87 | 1.06 / 3.51; 2.37 | 1.20 / 15.9; 4.14 |
| Exponent 6, up to a slowdown of 2 | 1.06 / 1.38; 1.53 | 1.40 / 2.63; 2.38 | 2.11 / 16.0; 4.14 |
| Exponent 10, up to 2 | 1.08 / 1.35; 1.44 | 1.51 / 2.52; 2.37 | 2.13 / 16.0; 4.14 |
| Exponent 10, up to 4 | 1.08 / 1.35; 1.44 | 1.51 / 2.29; 2.37 | 4.14 / 16.1; 4.14 |
| Earliest deadline | 1.06 / 1.44; 1.51 | 1.44 / 2.67; 1.93 | 15.0 / 57.3; 3.44 |
| Fair sharing | 1.29 / 1.60; 1.29 | 2.49 / 3.42; 2.00 | 19.7 / 27.2; 4.03 |

In a deep overload the median becomes the limit itself, so we took 10 and 3.

## Where reads wait

They could wait in the server, unanswered, and be rejected after a second. We let them wait in the transport instead. The header
then confirms the holder at once, a relay gets the same order for free, and the uplink has one queue. The cost is that a range
cannot be rejected once it is admitted. Eight readers that arrived together at a 2 Mbit/s uplink waited up to 18 s for their
last range, although they kept getting blocks. Readers cancel such ranges once another source has delivered them.

The rotation was first every fifth turn, and retransmissions were outside it. Readers with overflowing downlinks then took
every turn, so the share is now counted in bytes and comes first.

## Hard disks

We calculated three options for a rented node in `peak-disks`, and built the last:

| Reads | Disk busy | Memory for the open chunks |
|---|---|---|
| Each range | 34% | None |
| Whole chunks | 12% | 90 MB |
| Extents of 1 MiB | 16% | 22 MB |

A holder serves about a quarter of each chunk, so reading ahead verifies four times the bytes. It is therefore done only while
reads are slow. `peak-disks` with real processes on 400 nodes has a slowdown of 1.09 / 1.19. We did not run it without extents.
