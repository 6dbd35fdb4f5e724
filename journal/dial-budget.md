# The dial budget behind NAT (F610)

## Problem

Among 25,000 nodes, running gigabit readers behind NAT had a slowdown of 2.9 at the median and 18 at p99, and 30 of the run's 41 timeouts
([where the time goes](where-the-time-goes.md)). A client kept to 1,000 NAT entries: a burst of 640, and then 3 dials a second. A gigabit link takes 30 chunks
a second, and each chunk dialed up to 5 holders. On 1,000 nodes a reader runs out of new peers first, so no scenario showed it.

## Reproduction

`TestMeasureReadersInALargeNetwork` in internal/node gives one real reader a table of 17,500 nodes. Each starts at its first packet, with a real transport and a
handler that serves generated chunks. The reader fetches 40 files of 50 MB, one after another, in virtual time, with 3% loss. A run takes 20 s.

```sh
go test ./internal/node -run MeasureReadersInALargeNetwork -large-network -v
```

The control is the same reader without NAT, which has no limit: 0.85 / 0.94 / 1.10 s for a file, as p50 / p90 / slowest. Behind NAT it had 1.04 / 4.4 / 7.4 s,
in a cycle of 30 s that began with the 12th file. A reader behind NAT whose limit is out of reach matches the control (the second row below), so the limit is the cause.

## Options

Seconds for a file, as above, one run each. The *small table* is a gigabit router with 1,024 entries, as a carrier's NAT can be.

| Design | Gigabit | Most entries | Small table: slowest file; packets that found it full |
|---|---|---|---|
| Fixed limit | 1.04 / 4.4 / 7.4 | 713 | As the first column; 0 |
| Limit times the peak rate over 100 Mbit/s, up to 8 | 0.87 / 0.99 / 1.14 | 1,960 | 25 s; 442 |
| The burst grows toward that by 24 entries a second | 0.90 / 1.65 / 2.0 | 1,524 | 26 s; 869 |
| And the sources of a fetch fall with the free entries | 0.93 / 1.08 / 1.23 | 1,427 | 25 s; 974 |
| **And the burst passes 1,000 only after 30 s** (chosen) | 0.98 / 1.21 / 1.59 | 1,093 | 7.0 s; 221 |

A table's size cannot be learned without reaching it, and a full table cannot be emptied: until its entries expire, nobody in the household can open a connection.
So the detection of an overflow only prevents the next one. The slow start makes the first one begin when entries are already expiring. It costs a reader
that never pauses about a quarter of its speed from its 10th to its 30th second. A gigabit link needs about 900 entries even with one source for each chunk.

| Other workload, slowest file | Before | Chosen design | Control |
|---|---|---|---|
| 75 MB, with pauses of 3 s, like the testbed's readers | 2.8 s | 1.23 s | 1.26 s |
| 300 Mbit/s | 11.5 s | 1.88 s | 1.89 s |
| 50 Mbit/s, which never reaches the limit | | 8.75 s | 8.77 s |
| 4 files of 1 GB | 27 s | 18 s | 9.9 s |

The files of 1 GB still took 1.75 dials a chunk at the limit, since a range that one lost packet had made overdue counted as a missing source. Without that, the slowest
of 3 took 11.3 s. Leaving entries to a long download's later chunks made that 11.0 s, and the median 9.6 s instead of 10.7; by itself it gained next to nothing (16.5 s).

## On real processes

`peak-gigabit-new-peers` makes each reader forget its sessions and its NAT entries' addresses before a download. It ran once, at seed 1, on 1,000 nodes and 32 cores, with 119 downloads of about 220 MB.
The control is the same build with a fixed limit, and without the division among fetches. Slowdowns are p50 / slowest.

| Build | Reachable | Cone NAT | Strict NAT | Slowest holder search of a file, p90 |
|---|---|---|---|---|
| Fixed limit | 1.56 / 7.7 | 2.89 / 8.8 | 3.02 / 8.0 | 8.7 s |
| Chosen design | 1.38 / 2.9 | 1.27 / 2.7 | 1.47 / 4.6 | 1.1 s |

The control's median matches the 2.9 of 25,000 nodes. Both runs miss the goals, and the host delayed 1% of their packets by over 36 and 23 ms. The slowest holder search still took 8 s, which was not traced.

## What failed

- **Exempting a stalled fetch.** After an overflow every fetch stalls, and their searches filled the transport's queue. The slowest file took 29 s instead of 25.
- **A priority in the transport's queue** was not needed. The downloader leaves at most 2 dials there, and gives the next one to the first chunk of the least served stream.
- **Detecting an overflow by late responses** would mistake a distant reader for one. A response names the initiation that it answers, so only a lost first one counts, and only if other packets arrived meanwhile.

## Limits

- The rate is what the host has received. Files of 6 MB in chunks of 512 KiB never show a fast link, and the 19th in a row waited 3 s. Uploads show none either.
- Routers that are as fast as their tables are large is an assumption from two data points: 1,024 entries in an old router of 100 Mbit/s, and 16,384 in OpenWrt.
- The emulator's NAT expires every entry after 30 s, and the model follows Linux. No real router was tested, and neither were 25,000 real nodes.
