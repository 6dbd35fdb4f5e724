# A dense node with voters and soft records

## The problem

An idle node with 15,000 chunks and 430,000 records may use 30 MB and 5 kB/s each way. The first release met that
([idle-cost.md](idle-cost.md)). Since then, records have become soft state with an index in memory, and about 320 of
20,000 nodes keep 3.75 million marks each. `density` had no marks, and had not been run again. It gave 19 / 18 kB/s, and
with `density.mark_count` its voters took 61-81 MB.

All runs are single ones of real processes, on 8 cores of an AMD EPYC. The 60 nodes include 20 voters. Always-on nodes get
about four times the mean number of chunks, and the traffic includes 10 lookups a second.

## Traffic

Debug logs give each task's bytes. Two tasks cost megabytes and changed almost nothing. Both compared a table beyond a
key's 20 closest, which keeps old records and gets no new ones, with one among them. Each recent write is then a
difference, and costs about 1 kB to locate.

- A copy compared its whole region with each source. It now takes the keys that the source has copied itself, and the others only if fewer than 3 sources have.
- After each start, a handover compared the keys of rank 21 to 30 with 10 tables. It now first does so after 6 hours.

| | Before | Copy alone | Handover alone | Both |
|---|---|---|---|---|
| Bytes that outdated tables add to a restart (`TestRestartComparesNoOutdatedTable`) | 94,792 | 28,961 | 27,556 | none |

| Mean kB/s sent / received, from 120 s on | Before | After |
|---|---|---|
| 30 owners, 10,000 chunks, 430,000 records | 6.7 / 5.8 (180 s) | 5.1 / 4.3 (360 s); 4.5 / 3.5 (240 s, later code) |
| 21 owners, 15,000 chunks, 450,000 records growing to 500,000 | 19.2 / 17.8 (90 s) | **9.7 / 8.8** (360 s) |
| 30 nodes, 15,000 chunks, 450,000 records, 5 lookups a second | | 4.2 / 3.0 (180 s) |

The intervals differ, so the rows overstate the gain. With 30 owners, handovers in the first three minutes fell from 113 to 2 MB.
With 21 owners, a fifth of the home nodes leave at time 0 and the others copy 330 MB of records that they never had. That ends
after 5 minutes; a network that has run for long has those records in place.

## Memory

| Build | Voters, MB | Other reachable nodes, MB |
|---|---|---|
| Before | 61-81 | 23-30 |
| `debug.FreeOSMemory` every 30 s | 41-70 | 18-25 |
| And marks in Elias-Fano coding | 41-70 | 16-23 |
| And the traffic fixes, and fewer allocations (30 owners from here on) | 29-47 | 15-25 |
| GOGC follows the allocation rate, in place of `FreeOSMemory` | **28-38** | 15-19 |
| The same with 5 times that headroom, as committed (30 nodes) | **27-37**, and one of **69** | 17 |

- We expected the coding to show at once, since it takes a shard from 16.7 to 10.4 MB. It did not: comparisons allocated several MB a second,
  so the heap was at twice its live size within seconds of each release. A page of stored keys for each range, and whole
  table files for 16 keys, were 41% of that.
- The coding costs 45 µs for a query and 350 µs for a write, on a busy machine. A voter of the archive has about 10 writes a second. Replaying the
  journal mark by mark would have taken a minute, so a start collects each bucket first: 0.4 s.
- A headroom of 2 s of allocations cost a serving node 9% more CPU. The committed 10 s was not timed.
- A voter's live heap is 10.4 MB of marks, 6-7 MB of record index, and up to 4 MB for the chunks and co-holders of an always-on node. The runtime adds about 5 MB.
  Among 20,000 nodes the routing table adds 2.6 MB, so **voters miss the goal**, by up to 10 MB.

| Not built | Why |
|---|---|
| Marks on disk, read on demand or mapped | A denial would wait for a stalled disk, and the state machine would do I/O. |
| 64 shards | Writers and small networks would need four times the sessions and calls. |
| Marks of 36 bits | One absent key in 1,100 would always time out, and with it a name. |

## Start-up and downloads on hard disks

`peak-disks` with that density and marks, on the 130 nodes that one machine held, with 8 more crashes of always-on nodes: slowdown
1.04 / 1.07 over 167 downloads, all successful. The 19 restarts served after 3.3 s at the median and 6.1 s at most, with up to 733,000 records,
and had caught up after 10.6 and 18.7 s. The emulator charges one seek for listing the chunk directory, which flatters a fragmented one.

## Serving per core

Six reads of 400 MB on loopback, over the holders' CPU time, in Gbit/s (`BenchmarkServing` does the same).

| Holders | First release | Now, without GC tuning |
|---|---|---|
| 1 | 2.35 | 2.55 |
| 5 | 2.10, 2.20, 2.24 | **1.71, 1.68, 1.56** |

The reader is the limit, at about 3 Gbit/s. The first release took nearly everything from 2 or 3 holders, and today's reader takes a fifth
from each. Most of the added time is in `sendmmsg` and `epoll_wait`, which fits smaller bursts for each wakeup.
