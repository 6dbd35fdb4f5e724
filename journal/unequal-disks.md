# Unequal and filled disks

Fixes F611. It keeps the fix of F500 with a smaller reserve.

## Problem

Writers chose among the 160 nodes closest to a key, and ignored quota above 550 GB. In a model with lognormal disks, uploads were refused from 60% full,
when disks above 5 TB were under a third used. On a5fea08, `peak-filled` could not upload its catalog. The repair reserve then stopped uploads at 90% of each node, while that scenario needs 94%.

Model figures below are from `go test ./internal/placement -run MeasureFill`: the real planner, lognormal capacities (sigma 1.4, the largest 100 times the median), a fifth of them on rented
nodes and 30% behind NAT, current tables, one seed. A *hit* is a holder among a reader's first 4 predictions.

## Which nodes compete

| Option | Result |
|---|---|
| Uncapped weights among the 160 closest | First refusal at 71%, in an earlier model. A node 40 times the mean needs a share of more keys than it is close to |
| Weighted rendezvous hashing over the whole table | Exact shares, but every node becomes a co-holder of every other, and a prediction reads 70,000 entries. Not built |
| Derived positions for all replicas | Changes the order on empty disks too, so earlier readers and earlier chunks each miss a quarter of the time. Not built |
| **The earlier order, and derived positions where its node is overfilled** | Identical targets on empty disks, so `peak` is unchanged by construction |

The unit of positions is the network's mean capacity, so there are at most 2 positions a node on average, and the testbed's quotas of 100 MB run the same code as 20 TB.

The first version weighted by free bytes, announced the fill in steps of 19%, and called a node overfilled at 0.8 times the mean free ratio. We expected free bytes to correct any
imbalance. They only keep it from growing, and the order by speed gives small nodes a head start:

| 1,000 nodes with equal links | Small and large disks at 50% full | First refusal |
|---|---|---|
| First version | 83% and 36% | 91.4% |
| Steps of 9%, a threshold of 0.95, the cube of the free ratio, and no exemption for a first primary replica | 57% and 46% | 95.8% |

Those four were changed together. The cube is bounded at 8, because an empty node in a network that is 90% full would otherwise take a replica of every chunk near each of its positions.

| The product | Rented, NAT, small home and large disks at 90% | Hit: new chunks; all | First refusal |
|---|---|---|---|
| 1,000 nodes | 79%, 92%, 95%, 87% | 100%; 96% | 95.6% |
| 25,000 nodes | 79%, 92%, 95%, 89% | 99.7%; 95% | 96.5% |
| 1,000 nodes, after as many replacements at 90% | 79%, 91%, 91%, 91% | Older chunks: 72% | 95.5%; no repair refused |

On 30 real processes with quotas of 3 to 45 MB, the first refusal came at 94.5%.

Small chunks were first left out, to keep their lookups. A network of only small chunks then refused uploads at 88%, with its free space on 4 nodes behind NAT. Their replicas after the third now follow space too.

## Nodes behind NAT

They have 30% of the capacity, and are in no table. Listing them there, or the capacity of each relay's attached nodes, would have multiplied the table's changes by up to 3, in every network.
A node above the mean capacity instead offers each derived position to nodes near it, which costs nothing with equal disks.

We first gave each offer to one node. But a busy writer behind NAT asks only the 3 closest:

| Such writers only | Disks behind NAT at the first refusal | First refusal |
|---|---|---|
| One keeper | 77% | 89.9% |
| One keeper, and each offer counts 6 or 20 times | 80% | 90.9% |
| **4 keepers, and each counts 3 times** | 93% | 94.7% |

## What fast disks hold

f6ffb5a4 places by capacity alone, with a bonus for a chunk's first primary replica. The product gives a new chunk its 3 primary replicas, and lets fast nodes evict the least recently used.

`peak-filled-gigabit` on 250 real processes, with a catalog of 1 GB and no uploads: one seed, and 77 downloads a run, so p99 is the worst. Cells are slowdown p50 / p99. The rows are from one build
with switches. *Old* content was uploaded as eviction leaves it: one primary replica, or for 22% of the chunks by space alone.

| | Skewed (Zipf 0.9) | Flat |
|---|---|---|
| Empty, equal disks | 1.24 / 2.19 | |
| Capacity alone | 3.79 / 12.2 | 3.99 / 12.7 |
| **Following demand**, new content | 1.45 / 2.34 | 1.30 / 1.91 |
| Following demand, old content | 1.95 / 4.13, after 50 s of reads (virtual time, 59 downloads) | 3.24 / 7.11, with no promotion, as for files that are read once |

Capacity alone was far worse than the 1.8 that one primary replica had cost on equal disks. We attribute that to two things in the model: half of the capacity is on 8% of the nodes, which have no more
uplink than the others, and at 90% full a new chunk has 0.66 rented replicas. Its older chunks have 1.1, and were not measured, so the last row does not show that following demand is faster for old content.

Following demand costs:

| In the model, at 90% full | Capacity alone | Following demand |
|---|---|---|
| Moves for each chunk, beside its 5 copies | 0 | 2.4 |
| Chunks with no rented replica | 8% | 19% to 32% |
| Hit, all chunks | 99.9% | 96% |

Repair copies each replica about twice a year, so the moves add little. Old content that nobody reads loses its second and third fast replica once a fast node is 80% full, also if a5fea08 stored it.

With 1,000 real processes on 32 cores, at deb4140b, seed 1, shortened and without the file of 1 GB:

| Scenario | Downloads | Slowdown | Lookup p50 / p99, ms | Uploads, share of the uplink | Host |
|---|---|---|---|---|---|
| `peak-filled`, 110 s, files up to 200 MB | 847 | 1.03 / 1.09 | 66 / 249 | **0.63** | 84% busy |
| `peak-filled-gigabit`, 55 s | 409 | **1.43 / 3.13** | 58 / 234 | **0.54** | 78% busy; 635,000 packets dropped |

No upload was refused, but these runs ended at 92% full, not 94%. The slowest gigabit downloads lost their time in stalls and in the tail, not in finding holders.
In a run of 30 s on 120 nodes in virtual time, uploads had 0.63 of the uplink on filled disks, and 0.66 on empty ones both before and after this change. So filled disks explain only a small part of that miss.

## Durability

With about one rented replica, more absences outlast a day, and each leaves a surplus replica. `go run -C bench ./durability -filled -years 1500`:

| Surplus replicas kept | Storage over content | Repair, GB a node and month | Nines for a file |
|---|---|---|---|
| All, with 3 rented replicas | 6.88 | 8.3 | 11.7 |
| All | 7.66 | 11.3 | 12.3 |
| **One** | 6.83 | 19.2 | 11.9 |
| One, and the last rented replica is evicted twice a year | 6.87 | 23.1 | 11.9 |
| None | 6.09 | 47.2 | 10.8 |

Nodes drop the second surplus replica only above half full, since space costs nothing before. The model has 1.5 to 1.7 rented replicas, where a network that is 90% full has room for 0.9, so it may understate storage.

## The repair reserve

After a loss of 40%, urgent repairs need 7.7% of the stored bytes. Uploads that reach 94% leave less than that.

| Option | Result |
|---|---|
| A reserve of 4% everywhere | Brings F500 back: 6.7% had been too little |
| Urgent repairs borrow the unused space of records | That is an eighth of a test's quota, and at most 2% of a real one |
| A larger reserve on every node's first day | A new network would refuse uploads at 80% |
| **3%, and 20% on the first day of a node that joins a filled network** | 9.8% when the lost nodes are replaced. On the real processes of F500, 52 files had 1 or 2 replicas after the loss, and none after 18 minutes |

The cost: a network above 90% whose lost nodes are not replaced returns to 3 replicas after a loss of about 25%, where it was nearly 40% (computed).

## False capacities

A stated age or usage is as easy to forge as a capacity, and the time at which an observer first saw a node differs between writer and reader. So a claim is only bounded, by the network's own
distribution. Among 300 equal nodes, one that claims a million times their capacity gets under 5% of the replicas. An honest node whose quota exceeds its disk advertises the disk.

## Several disks

One node with several disks would need an epoch, a drain and withdrawals for each disk. A node for each disk needs only a service template, and a way to recognize a host behind NAT.
The relay states a 16-bit hash of the address that it sees. Unlike a machine ID, that cannot be forged or differ between containers, and it covers the router too.

With one reachable host of 3 disks and one behind NAT of 4, among 30 real processes, a5fea08 gave two receipts of one host to 52 of the first 200 chunks. This build gave none. It did for 12 of the last 17, from 87% full, as other hosts ran out of room.

The planner puts a holder's host before full nodes, which is right for a missing replica and wrong for a move. Among 36 real processes that were over 90% full,
nodes handed replicas to a second disk of a co-holder. A move now requires a new host, unless the moving node shares its host with a co-holder already.

The same order let about 1 upload in 70 take 2 to 4 receipts from one host (F682). Two rules were considered. Requiring 3 hosts, as `check` does, still allows three receipts from one.
Requiring 5 hosts everywhere would make each write in a network of 5 or 6 machines wait for all of them. So uploads, their completion and optional replicas require a new host where the 20 closest nodes span 10.
On the same 36 processes, none of 426 uploads then had two receipts from one host, and the first refusal came at 93.9% full.

## A wrong guess

Large reachable disks got a third of their share in the first test of whole nodes, although the model was right. A session keeps the record of its handshake, and each answer restored that
record's space in the writer's table. The table now keeps the newer one, and `PEERS` states its sender's.
