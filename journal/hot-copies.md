# One rule for copies of hot chunks

## Problem

The rules of [hot-keys.md](hot-keys.md) counted callers, and needed `always_on` and free quota. With the rented nodes'
disks full, `long-crowd` had a slowdown of 2.92 / 7.37 and a send ratio of 1.55.

## Design

docs/serving.md has the rules. Three choices needed thought:

- **Demand is arrivals times bytes.** Readers are closed loops, so what a source sends says nothing about what they want.
  Arrivals also lead the load by the length of a download, which pays for the time that a copy takes.
- **An offer is also a poll.** Sources walk one order of candidates, and each answers with its rate. That replaced the
  shared, extra and split copies, the periodic spare-rate reports, and pushes with a body.
- **The cache is only in memory.** A copy lives for minutes, and one large copy fills a node's uplink, so a disk cache
  inside the quota would add a mechanism and hold nothing useful. We did not build it.

Copies needed no priority of their own at holders: they are downloads with very few remaining bytes.

## Large chunks

`long-crowd-full` with real processes, 1,000 nodes, one run: 1.13 / 1.37, and a send ratio of 1.19.

The other figures are single runs in virtual time. `flash-crowd`, seed 1, on 150 nodes, 90% rented, with 30 readers a second for 6 s:

| Each on top of the last | Slowdown | Send ratio |
|---|---|---|
| The rule | 1.46 / 1.75 | 1.78 |
| Holders ignore loss at their readers' downlinks ([uplink-estimate.md](uplink-estimate.md)) | 1.30 / 1.60 | 1.79 |
| Readers drop their gain to 1 on a queue or loss | 1.16 / 1.33 | 1.26 |
| Readers also cap all bytes that sources have agreed to send | 1.18 / 1.62 | 1.23 |

We first blamed the copies for the send ratio. A quarter of all packets were dropped at readers: a new reader has the lowest
priority everywhere, asks ever more sources, and they all answer at once when its turn comes. The downloader has its own
form of the third row.

With default settings on mixed links (400 nodes, 150 readers in 5 s) it is 1.04 / 3.53 and 1.22. Readers of up to 100 Mbit/s
stay within 1.34. The slowest have 300 or 1,000 Mbit/s and arrive in the first two seconds, when there are few copies.

One copy from five holders at 1 Mbit/s took 17.7 s, and 9.8 s once the copy kept a second block queued at each. Priority
does nothing for a flow that has nothing waiting.

## Small chunks

`hot-key` on 200 nodes without other load, 5,000 requests a second, seed 4. The figures are of the sixth second alone.

| Each on top of the last | p50 / p99 |
|---|---|
| The rule | 335 / 1,215 ms |
| A copy counts for 2 MiB/s (9 copies, not 3); requests for no body are redirected too; readers leave a rejecting source | 207 / 732 |
| Readers do not wait for probes that ask for no body | 183 / 697 |

The three changes of the second row were not measured apart. Before them, the full scenario had 660 / 5,245 ms with real
processes. A congested node confirmed a cheap probe, and the reader then waited for it although it knew idle copies.

## What failed

- **Counting a copy's used rate as supply.** With slow nodes every source believed that the others had room, since it did not
  see their readers. A copy of a small chunk now states only its spare rate.
- **Counting every first request.** Rejected readers counted again, and a fetch of unknown size claimed to need one block.
- **Limiting all offers.** A network without caches received 154,000 in one run. Only declined offers are limited now, and far more.

## The first readers of a crowd

With real processes, `long-crowd-diverse` had a p99 of 6.24 and `flash-crowd-diverse` 3.21. At 1,000 Mbit/s the ideal is
about 0.57 s, of which 0.17 s is transfer. The slowest readers came in the first 2 s, and each waited for one chunk
with slow holders. Traces showed five causes:

| Cause | Change |
|---|---|
| A reader's ranges waited 2.5 s in a queue, and only answers name copies. Eight existed. | A limited fetch asks again for the providers. |
| Copies were announced to the 20 closest nodes, where most replicas of a large chunk are not. | They are announced to the replicas too. |
| With only old holders, the first copy began after 1.7 to 2 s, once readers had been slow for long enough. | Every reader requests one at once, and the second request starts it. |
| That copy went to the closest node, whatever its uplink. | Requests and offers share one order, by uplink. |
| Demand averaged over 1 s, and five readers for a copy, delayed the first offer by up to 1 s. | 0.5 s, and the readers of the next second count. |

Virtual time, seeds pooled. The first table is `long-crowd-diverse` on 300 nodes with 100 readers, seeds 1, 3, 4 and 5.

| Each on top of the last | p99 | Share above 2 | Send ratio |
|---|---|---|---|
| Before | 2.34 | 2.0% | 1.217 |
| Providers, announcements, order; requests once the fetch is limited | 2.24 | 2.5% | 1.215 |
| The earlier first offer | 1.94 | 0.7% | 1.224 |

| `flash-crowd-diverse`, 400 nodes, 150 readers in 5 s | p99 of seeds 1 to 4 | Send ratio |
|---|---|---|
| Before | 3.71 (seed 1) | 1.248 |
| [Placement by uplink](placement.md) alone | 2.05, 1.63, 1.60, 1.59 | 1.220 |
| With these changes | 1.97, 1.64, 1.43, 1.66 | 1.206 |

So placement gave most of the gain here: a copy takes longer than a fast reader's whole download.

### 200 readers a second

That is the rate of the full-size crowd. 700 readers of 20 MB in 3.5 s, on 900 nodes of which 90% are rented, had 1.46 / 1.78 and a
send ratio of 1.40 while requests waited for a limited fetch. They have 1.22 / 1.70 and 1.31 with the immediate request and
the downloader's other changes. Copies are 0.09 of that ratio, a share that shrinks with the crowd's length.

**A tree of copies failed.** 80 copies of one chunk take 1.5 to 2 s, against 0.35 s for one, and mostly ask each other for
blocks that none has. We gave each a parent with three children, as its only source while it kept pace. With 500 readers
of one chunk, seeds 1 to 3:

| | p99 | Send ratio |
|---|---|---|
| No tree (chosen; seed 1) | 1.98 | 1.52 |
| No tree, and a copy's request waits 1 s for its whole range | 1.72, 1.78, 1.63 | 1.57, 1.68, 1.61 |
| With that, a tree with one root (seed 1) | 2.30 | 1.65 |
| With three roots | 2.05, 1.70, 1.54 | 1.52, 1.58, 1.53 |

A root that stalls orphans all of its descendants, and each level adds two round trips. It was not worth a field and 90 lines.
These ratios are high because the readers had 10 Mbit/s, and came for only 2.5 s.

### A disk cache is still not needed

40 readers started one 1 GB file within 24 s, on 150 real nodes with the default 64 MiB: 1.10 / 1.12, and a send ratio of
1.15. That is 2.7 times the readers per node of `large-crowd`. The caches peaked at 1.25 GB in all, 8 MB a node. A large
file's 239 chunks already spread over all holders, and a crowd is hot in only a few of them at a time.
