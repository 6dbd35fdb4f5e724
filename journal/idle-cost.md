# What an idle node costs

## The problem

The goal is 30 MB and 5 kB/s each way, with 15,000 chunks and 430,000 records, among 20,000 churning nodes.
The only figure was 566 B/s among 20 nodes without churn. In the one run on 20,000 nodes the send ratio was
1.46 at a fifth of the load, which left about 25 kB/s a node unexplained. `scenarios/idle.toml` and
`scenarios/density.toml` now measure the parts.

## Most bytes went to nodes that were not there

`idle` in virtual time, 1,000 nodes. We expected table sync and `NEIGHBOR` to lead. All messages together
were 1.2 kB/s a node, and handshake initiations 9.8 kB/s: a dial to a dead node sends 8 of 1,260 bytes, and
each node probed a silent one every 5 s. Over half of that came from paused nodes, which in virtual time run
on without a link, so the medians are the fair comparison.

| | Median kB/s sent | Received |
|---|---|---|
| Before (40 lookups a second) | 4.79 | 1.85 |
| Two initiations to a node known to be silent, and a quarter of the probes (20 lookups a second) | 2.10 | 1.65 |

The two changes were not measured apart. Reads keep all their retries. Probing stays at the full rate while a
third of the table is silent, since it is how a partition heals. A node that is really cut off still sends
about 45 kB/s to a link that drops it.

## The wide table

One node follows partners that are told of all churn, in virtual time:
`go test ./internal/membership -measure -run MeasureTableSync -v`. At 20,000 nodes the table has 14,000 entries.

| At 20,000 nodes | Before | After | Change |
|---|---|---|---|
| Live heap | 5.5 MB, from the sizes of the types | 2.6 MB | Packed entries, stored by value. A record is kept only while it is news, or for a neighbor. |
| A whole table | 1.9 MB, from the size of a record | 0.58 MB | No signatures: the receiver never checked them. |
| Changes, received / sent | 2,131 / 117 B/s | 1,406 / 226 B/s | A request names the records that the other partner has delivered; a report of silence has 8 bytes of the ID. |

At 1,000 and 5,000 nodes the table takes 0.17 and 0.68 MB, and its changes 161 and 366 B/s. Clients and nodes
behind NAT now follow one partner, because nobody pulls from them.

A node fetched a whole table whenever its partner's live count was 5% higher. When churn starts, or many nodes
crash, the count falls by 14% or more within half a minute, and every node that hears the news first qualifies.
One such fetch by each of 12,000 nodes is 23 GB, about half of what that run left unexplained. This is
inferred, not measured. The shortage must now last 45 s.

Not fixed: when thousands of nodes join within seconds, as in the testbed's setup, each new partner sends all
their records again. At 5,000 nodes traffic then peaked at 65 kB/s a node.

## The archive's density

`density` starts 60 nodes with 180,000 keys, 900,000 replicas and real signatures. Four faults appeared that
empty tables had hidden.

| Fault | Evidence | Fix |
|---|---|---|
| A full table never caught up. | It walked the digest tree of 41 sources only to store flags, and each round hit the 30 s timeout. | It flags the whole region if a peer has over 1,024 keys that do not fit: 1.9 s. |
| A round fetched the missing records from every source at once. | Restarts took 90 s at the median on a saturated host. In `TestConcurrentPullsFetchFewCopies`, 30 sources send 6.7 copies. | Four slots for large listings, and a second comparison before each: 1.9 copies. |
| Audits replaced good receipts. | For an owner with a full disk, each audit signed 512 receipts with a new epoch and put them in the holder's own table. Keys whose owners disagreed were then sent in every comparison. | A holder pushes the receipt that it has on record. |
| A node back from an outage fetched everybody's records. | All members had departed in its view, so its target was every key until it had probed each again. With a fifth of the density, one table grew to 181,000 records against a median of 102,000. | The first answer after an outage resets the silence, as a pause does: 113,000 at most. |

We first blamed the second fault for all the waste, and fixing it changed little. Counting the listed keys by
cause showed five that differed for each one that was missing. Part of that was the testbed's own doing:
with records on exactly 20 nodes, founders claimed the keys that rounding gives a 21st owner without having them.

Records stay when their key leaves a node's region, so long churn leaves each key on about 30 nodes, and a
takeover finds them in place. That is an estimate from the binomial distribution; `density.owner_count` sets it.
A node of a long-running archive therefore has nearer 650,000 records than 430,000.

| Seed 1, from 120 s on, lookups included | Records a node | Mean kB/s sent / received | Restart and catch-up, p50 / max | Memory, p50 / max |
|---|---|---|---|---|
| Real processes, 20 owners, only the first fix, 2 cores for 60 nodes | 430,000, growing to 509,000 | 263 / 264 | 91 / 225 s | 13.8 / 25.6 MB |
| Real processes, 30 owners, without the last fix | 647,000 | 3.1 / 2.3 | 3.0 / 4.9 s | 9.1 / 17.6 MB |
| Virtual time, 21 owners | 450,000, growing to 503,000 | 3.3 / 2.7 | 2.0 / 4.8 s | |

These networks are too small for table sync to count. At 20,000 nodes it adds about 2 kB/s each way to a reachable
node of version 3, which also serves the nodes behind NAT, and twice the table's 2.6 MB with the garbage collector's
headroom. That puts memory well within the goal and traffic near it, but it is a sum of parts, not a measurement.
Repair of absent holders starts only after 10 minutes, which no run reached.

A dead holder was also looked up every second for as long as a chunk lagged, 20 requests each time. With a
back-off, one slow chunk with 4 dead holders takes 336 answers, not 2,056.

## Real processes on several machines

Single runs with the product of a6d3d1f, measured from 70 to 130 s, with 42 lookups a second and as many again in the dense range.
The hosts were 19 and 31% busy.

| | Version 3 lookup, p50 / p99 (samples) | Mean kB/s sent / received | Memory, p50 / max |
|---|---|---|---|
| 1,000 nodes | 57 / 318 ms (1,173) | 2.0 / 1.6 | 8.4 / 17.5 MB |
| 5,000 nodes, outside the dense range | 57 / 283 ms (880) | 2.0 / 1.7 | 9.0 / 23.7 MB |
| The 156 of them that store 469,394 keys | 94 / 267 ms (747) | 8.8 / 7.0 | 12.9 / 34.0 MB |

We sized the machines by the cost of an idle node, and were wrong: joining took 0.45 s of a core per node among 1,000, and 0.92 s
among 5,000. With 125 nodes a core we gave up, and with 89 the setup lacked the time to upload 1,565 of the lookups' files. The
searches for those are in the traffic above.

We blamed them for the dense nodes' miss, but it remains with 1 lookup a second (240 nodes in virtual time, f2ed9f2): a mean of
11.0 / 8.3 kB/s and a median of 4.7 / 2.5. `RECORDS` are 4.9 kB/s of what a node receives, and traffic had one burst of 10 s while
four nodes restarted. Whether that is a takeover, or a remainder of the mass join, is not known.

Filling disks is mostly signing, since every machine with an owner of a key signs its five receipts. Each machine therefore gets
a contiguous range of the dense nodes; the gain was not timed by itself.

With a setup that finishes, the miss is gone: 3.1 / 2.5 kB/s among 1,000 real nodes (e5744f8, 375,000 keys), and 3.8 / 3.5 among 20,000.
The estimate from the parts had been 15 MB and 4-6 kB/s; the median was 19 MB.
