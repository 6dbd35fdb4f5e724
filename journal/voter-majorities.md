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

## Why no rule ends the repairs (F511)

Take 11 voters A and the other 9, B. In one history, A is cut off, acknowledges an edition, and is then destroyed. In another, A is destroyed before that publication. B and all nodes on its side
have the same files and messages in both, since the entry's chunk and its records were also saved on A's side. Resolving the name is right in the second and gives an old edition in the first.
A must accept the write, or the loss of 9 voters would stop it. Waiting does not help, nor does a lease from the rest of the network, because A can acknowledge the edition just before it fails.
In general, a list of *n* voters cannot both accept writes with *f* of them down and be read after the loss of *n* − *f*.

`go test ./internal/voter -run MeasureIndependentLosses -v -losses -seeds 200` stops each of 80 nodes with a probability of 30%, three times, 16 minutes apart, in one shard.

| | Runs of 200 |
|---|---|
| Uploads work after all three | 200 |
| Names and listings work after all three | 177; 7, 7 and 9 ended at the first, second and third loss |
| Ended although a majority was left | 0 |

That is 4.0% for a shard and a loss. By calculation, 16 independent lists then survive one such loss with 52%, and all three with 14%. The rest need `network repair`.

| Option, by calculation | A shard, one loss | Some shard of 16, three losses | Why not |
|---|---|---|---|
| 20 seats | 4.8% | 91% | |
| A tie goes to the side with the first voter | 3.3% | 80% | 11 of the 23 runs ended in a tie. It is safe, but changes every quorum of a changing list for little |
| 31 seats | 1.0% | 37% | Not-found needs all but 4 seats: with each voter 95% available, it would fail 7 times as often |
| A second list of 61 seats for statements | 0.05% | 2% | The only one that meets the goal. It triples the calls of each resolution and the copies of each log, and needs a second protocol for changes of lists |
