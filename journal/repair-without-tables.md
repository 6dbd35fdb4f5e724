# Repair that depends on no provider table

## The problem

Repair read only the tables of a key's 20 owners. Departed holders' records filled them, replacements went unrecorded, and
with one of 13 nodes replaced every 12 hours, 60 of 68 chunks were gone in 28 days. Uploads and drains also ignored the
replicas that existed: draining 17 replicas after growth created 62.

## Who notices a shortage

| Case | Record keepers alone | Holders too |
|---|---|---|
| Tables are full, and a replacement displaces an absent holder | Repaired | Repaired |
| Tables hold one record each | Repaired, which we did not expect: holders republish, so some keeper sees a shortage | Repaired |
| No table can be written | Not repaired | Repaired through 7 failures in a row |
| The last copy returns behind NAT after 20 days | Repaired, now that absent holders are probed at least hourly | Repaired |
| All replicas share a subnet | Not examined by keepers | Spread |

Holders alone would not do: they see no withdrawals, and those of the first release watch nobody. Both therefore feed one
tracker and one policy. The index costs 24 bytes a chunk before the map's overhead, and the probes do not grow with the chunks.

Every node with a record may now report, also one whose records are years out of date. Two things keep that cheap: reports back
off to 6 hours, and the holder first asks its co-holders for their word, at 4 kB against 128 kB for a check. That schedule replaced
the rank-scaled timeouts, the lazy phases and the sample of withdrawals.

Concurrent repairers need no lock to avoid surplus replicas, because the planner gives them the same target.

## Speed

`TestMeasureRepairSpeed`: time from the absence timeout until every chunk has 5 replicas, one run each.

| | 180 chunks | Bytes sent per byte | 720 chunks | Bytes sent per byte |
|---|---|---|---|---|
| The closest holder, at 512 KiB/s (e0607f3) | 106 s | 1.23 | 348 s | 1.23 |
| Always-on holders first, at half of their spare uplink, 6 at once; others take over | 37 s | 1.50 | | |
| Three quarters, and no copy of a chunk that a co-holder is copying | 31 s | 1.33 | | |
| 16 at once | 29 s | 1.31 | **68 s** | 1.24 |

About 5 s of each figure is detection, so the small backlog shows 3.7 times and the larger one 5.1. Five rented uplinks at 100% would need 47 s.

During `peak-small` (150 nodes, a fifth destroyed, no parity, two seeds), repair raised the mean traffic per node from 0.9 to 1.7 MB/s.
Slowdown p50 went from 1.053 and 1.059 to 1.061 and 1.065, and p90 from 1.097 and 1.136 to 1.093 and 1.116. With 70-80 downloads a run,
of which as many failed either way, these runs say nothing about p99.

## What else failed

- A check of one random block reported a chunk with a flipped bit in each replica as healthy. Holders now read the whole replica.
- A drain of a replica without its trailer got no receipts, because even a confirmation needs the authorization. It now fetches that first.
