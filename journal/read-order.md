# The order of reads at a holder

## Problem

Holders shared their uplinks fairly, and rejected every read behind 250 ms of backlog. At 4 times the peak load, a third of
the downloads timed out on holders that only rejected.

## Orders

`peak-heavy` in virtual time with `scale=0.2`, seed 2, no uploads, one run a cell. Sizes are before scaling. The deadline was
computed at the holder, as a download's start plus its size over the readers' true downlink.

| Slowdown | Fewest remaining bytes (chosen) | Earliest deadline | Fair sharing |
|---|---|---|---|
| 4.3 times the load, 50 nodes, 282 downloads: p50 / p99 | 1.10 / 1.89 | 1.12 / 1.59 | 1.33 / 2.60 |
| Its two reads of a 1 GB file | 1.21, 1.35 | 1.11, 1.17 | 1.30, 1.31 |
| 4.8 times, 60 nodes, 222 downloads: p50 / p99 | 1.10 / 1.83 | 1.12 / 1.61 | 1.19 / 4.31 |
| The slowest read of its largest file, of 149 MB | 2.43 | 1.64 | 2.23 |

Both priorities beat fair sharing, and cost 1 GB files no more than it does. The deadline has the better tail here, but the
comparison flatters it: all readers had one known link. A real reader has only an estimate, which falls when it is served less,
and that has starved a reader before. Aging the remaining bytes by the time since a download's start needs no estimate, and
is the next thing to try.

Each alternative replaces `Get.RemainingBytes` at the top of `handleGet`: by a constant, or by the deadline in milliseconds.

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
