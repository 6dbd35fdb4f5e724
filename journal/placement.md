# Which nodes hold a chunk

## The problem

A fifth of the nodes are rented: always on, with five times the disk and up to twenty times the uplink.
If the five closest nodes hold a chunk, a third of all chunks (0.8⁵) have no rented holder, and small
disks fill first. If writers choose freely, a reader needs a round trip to learn the holders.

## Options

| Option | First request reaches a holder | Uses large disks and fast uplinks |
|---|---|---|
| The five closest | Yes | No |
| Any five, found through provider records | No | Yes |
| A weighted rendezvous hash over the 20 closest, with two always-on nodes first | Yes, if the reader's table agrees with the writer's | Yes |

The third was chosen, by that reasoning. Writer and reader compute the same order, so the order is a
prediction and the provider records remain the truth. The weight is clamped to 32, which bounds what a
false claim can attract, and repeated subnets go last.

## Three always-on holders, from eight candidates

A tenth of the nodes are overloaded at any time. With two always-on holders, one chunk in a hundred has
both overloaded, and a file has twelve chunks; that was the whole tail of `peak`. The weights gave most
chunks a third anyway, so it is the variance that mattered. Writers now take three, and discount further
always-on nodes by 8, so that they get about 3.1 replicas of 5, as before (computed; they have 55% of the disk).

That took seed 1 from a p99 of 2.16 to 1.52 (download-scheduler.md has the setting). We had expected more.
The remaining slow downloads all had a chunk whose key began with 6: that neighborhood had only three
always-on nodes, so *every* chunk in it had the same three. When two were overloaded, the third had a
sixteenth of the network's reads. A large chunk now chooses among at least eight always-on nodes, from beyond
the 20 closest if necessary, which gave 1.17. The price is that a reader's first requests miss all
always-on holders of about 5% of large chunks (computed), which costs a round trip of a lookup that runs ahead.
Small chunks, whose lookup is their whole time, stay within the 20 closest.

**The full `peak` with real processes does not confirm this gain.** At c8e03ef, run alternately with a build that had the
earlier rule, p99 was 1.21, 1.23 and 1.26 against 1.56, 1.26 and 1.21, and the host disturbed the run with 1.56. By then,
deferrable ranges and copies that serve while they arrive covered the same chunks. We keep the rule for `peak-cold` and
`peak-failure`, where those remedies have less to work with, but have not compared the two there.

## What it does not solve

On `peak`, the whole tail of one seed was a popular chunk whose two rented holders ran version 1 and so
could not push copies. Placement cannot know popularity in advance; hot-keys.md has the remedy.

## Against the five closest

`peak` in virtual time with 300 nodes, 2.9 downloads/s of up to 120 MB and 80 s measured, seeds 1 and 2. With
about 220 downloads, p99 is the third worst. Under `controls.PlaceOnClosest` the writer still puts a fast
forwarder in the fourth place, which favors that option.

| Placement | Slowdown p50 | p99 | Lookup p50, ms | Uploads, share of the uplink |
|---|---|---|---|---|
| The five closest | 1.10, 1.09 | 1.47, 1.78 | 51, 70 | 0.76, 0.70 |
| Weighted | 1.07, 1.08 | 1.13, 1.18 | 56, 62 | 0.76, 0.74 |

## From eight candidates to 32

At four times the load of `peak`, every failed download had a chunk in one of two eighths of the key space that had few
rented nodes. `TestMeasureShares` places a million large chunks on 20,000 nodes with the product's planner:

| Always-on candidates | Share over the mean: min | p1 | p99 | max | A reader that ranks only the 20 closest has a holder among its first 3 |
|---|---|---|---|---|---|
| 8 | 0.41 | 0.47 | 1.94 | 4.09 | 97% |
| 16 | 0.43 | 0.56 | 1.65 | 1.99 | 76% |
| **32** | 0.52 | 0.62 | 1.42 | 1.52 | 50% |

The rest of the spread comes from the XOR metric: a node is among the 32 closest for more keys in some subtrees than in
others. A miss costs one round trip, since the node asked has the records. Small chunks are placed as before. Readers with
a wide table ask the best of the 32 and the best of the 20, so they hit under either placement.

The cost, on `peak-small` in virtual time with 300 nodes, Zipf 0.3, one seed and 100 downloads, changing only the constant:

| Candidates | Slowdown p50, p99 | Lookup p50, p99 (version 3), ms | Slowest holder search of a file, p50, p90, ms | Upload share of the uplink, versions 2 and 3 | Send ratio, all traffic |
|---|---|---|---|---|---|
| 8 | 1.047, 1.138 | 53, 243 | 237, 407 | 0.75, 0.74 | 1.126 |
| 32 | 1.047, 1.112 | 55, 246 | 248, 467 | 0.75, 0.78 | 1.139 |

Version 1 uploads had 0.19 and 0.12, on too few chunks to tell. This light load does not show the gain in capacity. The cost
to repair was not measured apart: it is one more `FIND_NODE` for each farther target, and hourly probes of more co-holders.

## Weights and failure domains

[placement-by-capacity.md](placement-by-capacity.md) has since replaced these weights.

The advertised weight now follows the uplink, within a quarter of and twice the quota's figure. That needs no new field,
and older readers rank by it too. The geometric mean of the two was rejected by calculation: a 16 GiB node on 1 Gbit/s would fill 14
times sooner than its neighbors, and readers would mispredict its chunks from then on.

A fixed limit per /16 would give the few nodes outside a dominant provider most of the replicas, so the limit follows the
allocation's share of the candidates. Autonomous systems would be the right unit, but need a database that goes out of date.

## Rebalancing

A full node could move any replica to any joiner, but each such move makes readers' predictions worse. It therefore moves only
those for which the joiner has displaced it in the order. A home node thus takes nothing from a full rented node's three replicas.
