# Who may say "not found"

## Problem

A write is saved when 14 of a key's 20 owners have its records, and a key is not found when 12 deny
it. That is sound only while the set of owners stands still. With 30-minute sessions it changes about
once a minute, and a node that has just become one of the 20 closest knows nothing about the key. A
partition is the worst case: each side has 20 closest nodes of its own.

## Options

These were compared on paper; only the last was built.

| Design | Why not |
|---|---|
| The 20 closest live nodes own a key | Both sides of a partition own every key, and the side without the write denies it. |
| Keep silent members in the 20 for a day | At 80% availability, 8.7% of keys have 7 or more silent owners (binomial), and cannot be written. |
| Agree on each key's member list | Silent members would have to be gossiped, which brings evicted ones back. Exact cells with a constant top 20 also double in number with each bit that two IDs share. |
| **Each node states the keys that it has caught up on, and a newcomer counts these claims as a reader counts denials** | Chosen. Nobody needs to know who is missing, only that 12 claimants were merged. |

A node's rank for a key depends only on how many members are in each of its buckets, so its region
is a few ranges that cost 6 bytes each. Rounding it to 1/128 of the neighborhood gives a few keys a
21st owner, which the overlap of 6 absorbs.

## What the model found

`internal/catchup/model_test.go` runs the views with a writer that stops at exactly a write quorum,
and with no anti-entropy. It fails when a read quorum denies a saved key.

| Version | Result on 60 nodes, a third evicted and then back on the smaller side of a split |
|---|---|
| A stale claim counts between nodes that still have each other in their views | 6 of 6 seeds denied a saved key, most within 10 s. Nodes evicted together still know each other: 8 live claimants and 4 such nodes made a quorum. |
| And not where claimants have evicted the counting node | 2 of 12 seeds, and 1 of 12 with random faults. Catching up on any key readmits a node, which revived its stale claim on all the others. |
| And a readmitted node drops its stale claim | Restarting all 70 nodes left keys with no owner. Members beyond the bucket limit were pruned before their claim was known again, which looked like an eviction. |
| And a member is kept until it has been heard | No denial and no deadlock on 12 seeds. |

The guess that mutual membership alone would do was wrong three times over; none of this showed in a
review of the design.

Tracking is asymmetric, and a leaving node at first told only the nodes that it tracked. On 3 of 12
seeds a key had 19 owners until the others timed it out. It now tells every node that it has heard.

## What whole nodes found

- A writer kept the largest member count that it had seen. After half of 12 nodes drained, it needed
  7 acceptances from 6 nodes, for good.
- After a 12 s partition healed, a writer skipped the other side for 30 s as "recently silent", and
  refused 1 chunk in 40. Retries now ask those nodes. That brought the first fault back, since their
  unanswered requests counted as members; they no longer do.
- Keys without a quorum are taken over once few of their claimants are silent. "Few" was under 4 of
  20, so 4 crashes together with 6 wiped disks blocked a region for a day, although 10 intact claimants
  had every record: 55 of 157 uploads were refused in one `spillover` run. It is now under 7.
- The slowest uploads after a partition, 40 to 190 s, were not a matter of ownership at all, which was
  the first guess. Losses during the outage had lowered the transport's uplink estimate from 2.5 MB/s
  to 16 kB/s.

## Mass drains

The logs of `growth` showed one to three escapes in every virtual run, although no disk is lost there.

- The first guess was a bucket that a drain leaves almost empty. It was a fault, but another one: leaving
  nodes stay in the routing table, so the full bucket beside it never took over. In the model, 5 seeds of
  25 deadlocked, with a quarter of the keys unwritable in the first. None does once leaving nodes are discounted.
- The escapes came from nodes whose own half had shrunk below a full bucket. They knew 3 to 17 of some 40
  members of the other half, took themselves for owners there, and asked only near neighbors for more. They
  now ask a claimant of those keys. In one run since, no node lacked a quorum for 8 s.

## Digests, not cursors

A cursor for each peer breaks when either disk is restored, and makes a returning node fetch what it
missed once from each of 12 sources. Range digests need no state. A range's digest is a hash over an
index of 16-byte key digests, not an XOR, which a signer could cancel out; that costs a scan of the
index per level. Fetching one copy first, and only then comparing with all claimants, keeps a new node
from downloading its table many times.

Records that leave a node's region are kept. Deleting them at once would move a twentieth of
the table, 2.8 MB, on each departure nearby.

Passing on every spill flag would give all nodes the coarse flags of the 10% that are full. A flag is
kept only where fewer than 9 sources lack it.

## The price

When 9 of a key's 20 owners fail within 25 s, nobody may take it over. After 20% of all nodes crash at
once that is 1.0% of keys (binomial), which refuse writes until owners return or a day has passed. A
takeover quorum of 11 would make it 0.26%, but two sides could then both reach it while a key has 22
claimants.
