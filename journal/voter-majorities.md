# Majorities that retire lost voters

Fixes F511.

## Problem

A name needed all but 9 of the listed voters to write, and 10 to read. A voter stayed listed for a day, and for good once 5 were gone, and a
substitute counted only after a copy from all but 4. Two losses of 30% thus stopped every name until an operator acted.

## Options

| Option | Why not |
|---|---|
| Expire voters after minutes | An expired voter is suspect. Wrong expiries would become common, and the bound of 4 suspects protects not-found |
| An automatic repair, with a new epoch | A short outage of 5 voters would end not-found until an operator acts |
| Retire voters, and keep the fixed quorums | With 14 voters they tolerate 4. A network of 40 has 14 after two losses, and the third takes 5 or more in about 4 of 10 cases |
| Fixed quorums, and majorities only after a loss | Writes in one mode miss reads in the other during both switches |
| **Majorities of the voters that are not retired** | Chosen |

Lists merge by union, so there is no order of changes to agree on. Instead a quorum is a majority of every set of voters that the pending changes
can lead to: a new voter counts against it until it has merged, and a retiring one until a majority has everything. The quorums of marks do not change.

- Counting a responsive new voter as neutral was rejected: restored disks make merged voters look new, and 4 of them break the intersection.
- So many new voters at once could outvote the merged ones for good. Those beyond the margin, such as a minority's recruits, begin as retired.
- Writes count only merged voters. Otherwise 2 restored voters and 9 that missed a retirement complete a write with the old list.
- The standing is in the high bits of a seat's revision. a5fea08 would drop a new field, and never have the same list.
- Substitutes come after 3 minutes only if 5 are down. With fewer, they would cost the not-found that still works.

## Checks

`TestCatalogSurvivesThreeLossesOfThirtyPercent` has 16 to 60 nodes. `TestMajoritiesUnderRandomFaults` adds wrong retirements to the random faults; about two thirds of its
seeds retire and reinstate a voter.

The first version doubled the calls of a shard without a read quorum: each retirement restarted the backoff of all probes and merges. Now only the leader retries its probe, and a merge keeps its backoff.
With one flapping voter, 18 minutes take 12,822 requests instead of 23,903, of which 9,240 are periodic probes.

## Limits

A majority cannot outlive its own loss. An independent loss of 30% takes 10 of 20 voters with a probability of 4.8%, so in a network with 16 different
lists, some shard needs a repair after about half of such losses. 31 seats would give 1% for a shard, but not-found needs all but 4 of them.

After a loss of 5 or more, absent keys time out until the voters return or a repair runs. If they return and one stays away, the substitutes cannot merge for marks before it expires.
