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
