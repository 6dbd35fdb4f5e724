# Who may say "not found"

This is the first release's design. [Voters](voters.md) replaced it; its package and tests are in e0607f3.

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

## Partitions that last

The model's random faults changed every few seconds, and `partition` heals after 12 s. So nothing had tested a split that
outlasts a takeover. A test for the witnesses below did, and failed. We took that for a fault of the new code, but it failed as
often without it: **the existing protocol denied saved chunks**, in 8 of 18 runs of the model. With whole nodes in virtual time,
`long-partition` had 77, 25 and 4 false not-founds at 345d800, for seeds 1 to 3, and has none now.

Eight owners are cut off and replaced. The others evict them only once *all* their own keys have a quorum, which in a large
split is rare, and an active claim on any key readmits them. Their stale claims thus still count. In the next split they and
4 current owners are 12, and so are the other 16. Both sides then go on with the key.

| Design | Outcome |
|---|---|
| A set of replaced keys for each member | Not built. It has to be stored, and an owner learns of a replacement up to 12 s late. |
| A logical time for each claim | Not built. The same window, and a disk write every few seconds. |
| No stale claims where a claimant knows 24 or more | Not built. It cannot count those that it has evicted. |
| **Every claimant must agree that the key has no active quorum, and that the silent claimants cannot be one** | Chosen. It needs no stored state, and the set is empty in a stable neighborhood. |

Each rule was then removed alone, on 40 nodes (`go test ./internal/catchup -run ChangingPartitions/nodes=40 -seeds N`):

| Without | Seeds that deny a saved key |
|---|---|
| Nothing | 0 of 300 |
| The agreement of claimants | 30 of 60 |
| `pending`, which tells the sources of a round about the new claim at once | 0 of 60; but `TestReplacedOwnersFormNoSecondQuorum` fails 6 of 8 |
| Counting a claimant that does not agree against an escape | 1 of 60 |
| Probing all silent members, and waiting for them, when one returns | 1 of 60. With the probes but no wait, 2 of 100, and none of 100 each on 26 and 70 nodes. |

What failed on the way:

- Applying the neighbors' vetoes to the lease. The first node to see 12 active claims ends its agreement, others had not seen
  them yet and lost their lease, and the key's owners oscillated.
- A further veto where 22 claimants are known and 9 are silent. The newcomers of a takeover triggered it, and deadlocked the key.
  Without it, two sides that each have exactly 10 current and 2 readmitted owners can still both go on. No run showed that.
- Requiring the vote on an escape to hold for 20 s. It delayed the recovery after a plain partition from seconds to half a minute.

The last two denials came within 3 s of a heal. Nodes that had not yet heard the other side took over keys, which then had 26 owners. The
wait makes that rarer, but nothing bounds the number of owners. A real reader asks only the 20 closest, of which 9 and 10 denied.

In one of those three virtual runs, four downloads missed their deadline of 30 s, which the checker counts as `lost_after_ack`. They
began together as the network split. They made progress, and we infer from other runs of that seed that their side's only signer had 5 Mbit/s.

## Witnesses

With a takeover quorum of 12, a key whose owners lose 9 within 25 s refused writes until they returned or a day had passed. After 20% of all
nodes crash that is 1.0% of keys (binomial), and so 92% of 1 GB files. On 20,000 nodes it refused 17 of 124 uploads.

| Takeover quorum | Keys blocked after 20% crash (binomial) | |
|---|---|---|
| 11 | 0.26% | Both sides reach it while a key has 22 claimants. |
| 10, and two thirds of the node's own view | | The view includes the 9 silent owners, so a third of such nodes would fail the test. |
| **10, and 5 in 8 of 128 random nodes** | 0.056% | Chosen. At most 10 are silent, so no other side has 12, or passes the poll. |
| 9 or fewer | 0.01% | The other side could have 12 of 21 claimants. |

That still blocks 13% of 1 GB files. In the model with 400 nodes, of which 30% crash, the share of unwritable keys after 80 s was
0, 0, 1.1, 4.0, 0.5 and 2.7% for six seeds, against 4.2, 12.9, 16.4, 10.3, 10.8 and 15.6% without the poll. It has not run on many machines.

The sample has to predate the failure, because a routing table soon lists only its own side. And a poll also passes when a partition
has just healed, so the silent owners are probed once more after it.

An independent review of the first version (ee72ff4) then found four faults in the model:

| Fault | Reproduced with real processes | Fix |
|---|---|---|
| Nine members of a shrunken network vetoed the escape of 15 that returned, so the healed network refused every write. | Yes | A veto does not count if its smaller quorum is in sight. |
| A split by ID prefix let one half take over the other's keys without any claimant. 345d800 did so too. | Yes: 76 false not-founds | Such an escape waits for `MassLossTimeout`. |
| Ten replaced owners passed a later poll, when their successors were cut off instead. | No | A failed poll is final, and polls end after 90 s. |
| Nodes that stayed healthy on the smaller side sampled only that side. | Not tried | A sample that has lost 3 in 8 is kept. A table that notices silence slowly can still drift to one side. |

One more showed with further seeds. Members that are cut off together pass their leases up to 12 s apart, so a claimant saw its quorum
lost at the ninth and agreed until the eleventh. It now counts a member as silent until that has been heard after the others' failure.

The seeds and shares above are of that first version. With all fixes, 0 of 100 seeds on 40 nodes deny a saved key.

## What the new rules cost

In seed 3 of `spillover`, where crashes coincide with wiped disks, one region took writes again after about 63 s and not 50, so 5 and 10 of 157
uploads were refused in two runs at df39ecf, and none at 345d800. We did not trace which rule delays it. `power-loss` refused 3 and 22 uploads
for seeds 2 and 3, against 2 and 15, side by side. `long-partition` refuses more too, since a key now has owners on at most one side.
