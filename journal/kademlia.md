# What deployed Kademlia networks taught us

## The problem

A 1 GB file has 239 chunks, so 91% of such downloads include a lookup that is slower than p99. The
lookup has to be quick at its tail, among churning, overloaded and old nodes.

## Lessons, and what each became

The figures about other networks come from their published reports and source, not from our own runs.

| Observed elsewhere | In Lumen |
|---|---|
| IPFS lookups take 4 hops at p50, and about 40% spend two more confirming convergence. | A `GET` ends on verified data. Convergence matters only to writers and to not-found. |
| Nearly half of IPFS addresses were undialable, and in 2023 most servers accepted connections without answering. | A node enters a table only after it has answered from the address in its record. |
| libtorrent hedges after 1 s but keeps the first request valid. | The hedge delay (1.5 RTT) and the failure timeout (5 s) are separate. |
| IPFS's accelerated client is about ten times faster, but crawls hourly and is unusable for minutes after a start. | A version 3 node fetches one table from one peer, then pulls changes. A new reader uses someone else's table. |
| Every spillover proposal counts silence as acceptance, and gives readers no way to find spilled records. | Silence is failure. Full nodes keep a durable flag, written last, that says how far to search. |
| Spillover bounds tables, but reads still converge on 20 nodes. | Copies and cache records are a separate mechanism: hot-keys.md. |
| A few old nodes in Autonomi's tables broke uploads. | Everything that a promise needs is version 1. Later versions only add speed. |
| Swarm nodes signed for chunks and then evicted them. | A receipt follows a sync, and a replica leaves only through a hand-off. |

## Compact contacts instead of signed records in answers

Twenty signed records are about 3 kB, or three datagrams, of which one is lost 9% of the time at 3%
loss. Deriving the X25519 key from the Ed25519 key makes a contact 41 bytes, so twenty fit one
datagram together with the handshake's answer. A signature would add little: the handshake proves the
key, and a liar can sign any address for an identity of its own. Signed records are used where a
third party's word is kept, which is table sync. This was decided by that arithmetic; the alternative
was not built.

## Faults that review and tests found

- The read quorum was first derived from the member count that answers reported. One node claiming to
  be the only member then made a new reader conclude not-found. Unanswered candidates now count too.
- A whole lookup per bucket fills it with 20 adjacent nodes, so a hop through it gains one bit. Buckets
  are filled one random target at a time.

## Parallelism and the hedge delay

`peak` in virtual time, shortened to 200 nodes, 0.7 downloads and 50 lookups a second, and 60 s. Cells are
p50 / p99 in ms for seeds 1 and 2, of about 1,400 lookups by version 3 and 700 by new readers.

| `controls.Download` | Version 3 | New reader | Requests per lookup, version 3 |
|---|---|---|---|
| `Parallelism=1` | 121 / 484, 110 / 460 | 161 / 839, 180 / 728 | 1.7, 1.3 |
| `Parallelism=2` | 93 / 292, 58 / 290 | 115 / 612, 130 / 512 | 2.6, 2.3 |
| **3, and `HedgeFactor=1`** | 52 / 235, 49 / 230 | 112 / 548, 116 / 447 | 3.4, 3.3 |
| `Parallelism=4` | 46 / 232, 47 / 221 | 109 / 512, 105 / 390 | 4.5, 4.3 |
| `HedgeFactor=0.5` | 51 / 235, 50 / 225 | 113 / 476, 117 / 386 | 4.5, 4.2 |
| `HedgeFactor=2` | 51 / 234, 50 / 232 | 112 / 453, 115 / 415 | 3.4, 3.2 |
| `HedgeFactor=4` | 51 / 235, 49 / 230 | 112 / 456, 116 / 413 | 3.4, 3.2 |

Three requests reach the floor: p99 is then the round trip between the two farthest regions. A fourth
gains under 10% for 30% more requests. We expected the hedge delay to decide the tail, and it changes
nothing that these runs resolve, because all three requests are rarely lost together. The p99 of new readers
varies by 100 ms between runs. Each run had only 38 downloads, whose p50 stayed within 1.03 to 1.06.

## Bucket width, and networks beyond the entry cap

The same shortened `peak` on 300 nodes, seed 1: with `controls.BucketWidth=20` version 3 takes 86 / 336 ms and
1.54 round trips, and with the full table 52 / 240 ms and 1.08. A width of 512 is the full table below about
1,500 nodes, so only the simulation separates the two.

| `idle` in virtual time, seed 1 | Version 3 | Version 1 | New reader | Median kB/s sent / received |
|---|---|---|---|---|
| 1,000 nodes | 47 / 228, 1.05 | 146 / 466, 1.70 | 162 / 456, 1.99 | 2.10 / 1.65 |
| 3,000 nodes | 49 / 238, 1.05 | 160 / 477, 1.90 | 167 / 538, 2.18 | 2.15 / 1.84 |

A run on 5,000 nodes joined, and then spent its time collecting garbage under a limit of 12 GiB.

Larger networks are **simulated**: `go test ./internal/lookup -simulate -run SimulateScale -v`. It runs the
real routing table, search and placement, with `peak`'s delays, loss, versions and absences. It has no
queues, and a short form of the downloader's choice of whom to ask. Cells are p50 / p99 in ms, and the mean
round trips, of 4,000 lookups by version 3.

| Nodes | Width 20 | Width 512 | Full, up to 24,000 entries | Full, knowing every RTT |
|---|---|---|---|---|
| 1,000 | 128 / 460, 1.71 | 44 / 230, 1.03 | 44 / 230, 1.03 | 42 / 220 |
| 5,000 | 162 / 532, 2.03 | 106 / 392, 1.48 | 44 / 226, 1.02 | 40 / 210 |
| 20,000 | 198 / 576, 2.41 | 138 / 480, 1.77 | 44 / 226, 1.02 | 44 / 230 |
| 50,000 | 204 / 674, 2.64 | 142 / 494, 1.99 | 138 / 448, 1.65 | 98 / 356 |
| 200,000 | 232 / 698, 3.00 | 188 / 564, 2.35 | 138 / 474, 1.77 | 96 / 376 |

The simulation agrees with the whole system at 1,000 nodes, but it is optimistic under load: real processes
took 72 / 291 ms at 20,000 nodes. Only the full table meets the goal of 100 / 400 ms at 20,000 nodes. Beyond the cap, at about 34,000 nodes, a table is
a sample, and the simulation assumes that reports of silence no longer spread. The first answer then
usually comes from an owner, which names the holders, so a second hop is enough up to 200,000 nodes.

The width used to be 8,192. Between 16,000 and 32,000 reachable nodes, a table fetched from the other half
of the keyspace then had only a sample of the node's own half, yet claimed to cover it. The cap is now
the only limit, and a table that overflows is filled in random order.

## Old builds

The same shortened `peak` on 300 nodes. Cells are lookup p99 in ms for seeds 1, 2 and 3; the old versions have
only 350 to 500 samples each.

| Reader | `old-builds` | `old-builds-reference` | Worst ratio (goal: 1.5) | `old-builds-control` |
|---|---|---|---|---|
| Version 3 | 240, 224, 241 | 240, 233, 235 | 1.03 | 242, 224, 304 |
| Version 2 | 282, 346, 336 | 340, 334, 344 | 1.04 | 282, 382, 361 |
| Version 1 | 393, 389, 419 | 328, 391, 461 | 1.20 | 380, 379, 395 |
| New reader | 419, 400, 558 | 403, 390, 452 | 1.23 | 418, 409, 545 |
| Undecodable messages | 0 | 0 | | 577, 588, 580 |

The control fails by its violations, but its lookups hardly stall: a lookup uses only version 1 messages, so
the dropped ones only delay table sync.

## RTT estimates for peers never contacted: not built

A reader assumes the typical RTT for a peer that it has not measured. Network coordinates could do better,
but never better than the last column above, where the reader knows every RTT, asks the nearest of the
predicted holders first, and hedges by the true value. Within the cap that gains at most 4 ms at p50 and
16 ms at p99: asking three of four reachable holders already finds the nearest most of the time, and the
hedge delay does not matter. Coordinates would also have to travel in table sync, the largest part of the
idle budget. Beyond the cap the bound is 20 to 30%, so that is when to build them.
