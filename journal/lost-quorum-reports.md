# Reporting a lost quorum

Fixes F505.

## Problem

Only voters probed, and their results spread by gossip. With no voter left, the last healthy result stayed for 30 minutes.

## Options

These were compared by calculation, for 20,000 nodes.

| Option | Why not |
|---|---|
| A shorter lifetime of results | Gossip takes about 13 rounds of 32 s, so healthy shards would be reported |
| Gossip every 5 s | Six times the idle calls |
| Every node asks every shard each 80 s | 12 handshakes a second on each voter, growing with the network |
| Flood the bad news | Every laptop that wakes up would alarm the network |
| **One shard for each node and interval, and alerts that are checked** | Chosen |

A node asks one voter of the shard with the oldest result, which is 2 calls a second for a voter, and probes all if that one is silent. With a
new problem it checks the other shards, and alerts 10 peers. They check for themselves, and only then pass it on. A sixteenth of the nodes grows to
46% and then 99%, and gossip reaches the rest, nodes behind NAT included.

## Results

With 28 real processes on a loaded machine, all 8 remaining nodes reported the loss of all 20 voters at the first poll, 46 s after it. On a5fea08 none did for 21 minutes.

## Late reports after a mass loss (F505)

That design was tested with nodes that were all reachable, and with routing tables that forgot a stopped node at once. `TestEveryNodeReportsALostQuorumAfterAMassLoss`
stops all 20 voters and 30% of 180 other nodes, of which 30% are behind NAT and get no alert. Such a node depends on the gossip, and each stopped peer that it chose cost 32 s.

| Change, cumulative | Time until the last node reports | Seeds |
|---|---|---|
| None | 160 to 342 s | 30 |
| A check and the gossip ask further peers after 3 s without an answer | 89 to 124 s | 30 |
| 20 alerts instead of 10; undone | 84 to 124 s | 30 |
| 2 s instead of 3 | 81 to 123 s, 3 over 120 | 100 |
| The design below | 57 to 106 s | 100 |

## A voter's load grew with the network (F905)

On 25,000 real processes, the loss of a fifth took the voters' calls from 2,000 a second to 145,000, and to 25,000 to 70,000 two minutes after all nodes had returned. Every node asked
a voter of every shard with a problem in each interval, and probed all 20 if that one was silent. The table above had rejected that cost for healthy shards, and overlooked it for the others.
The hedge of 2 s alone would have made it worse, since a busy voter then counts as silent.

| Option | Result |
|---|---|
| Each node checks once for each problem | Not built. It is still 5,000 handshakes for each voter at 100,000 nodes |
| Flood what a voter has signed | Not built. No voter may be left to sign, a signature without a clock can be replayed, and any volunteer can become a voter |
| Flood the first report | Not built. One broken link alarms the network |
| The latest probe wins in the gossip | Not built. After a partition the minority's problem is later than what the majority has heard, and would spread |
| **128 nodes check; a second node confirms; an alert is believed; the gossip needs two peers in a row** | Chosen |

`TestVoterLoadIsIndependentOfTheNetworkSize` cuts off some voters and a tenth of the nodes for 2 minutes, and counts the requests to a remaining voter during those and the next 2. It has one shard,
so all checks go to that.

| Voters cut off | Before: 160, 640, 2,560 nodes | Now |
|---|---|---|
| 2 | 281, 585, 1,976 | 255, 285, 282 |
| 6 | 308, 929, 3,364 | 275, 338, 370 |
| 17 | 284, 680, 2,411 | 231, 306, 345 |

In each of the new runs, all nodes were healthy 2 minutes after the end. With reports to 10 peers instead of 3, the last row was 234 and 399 for the first two sizes.

The simulator's one shard hid a burst. On 400 real nodes in virtual time, a fifth was cut off for 67 s. The shards then recovered one after the other, and each sent its own alerts: 3,291 calls a second over the
busiest 16 s, against 595 before. A node now sends the alerts of all shards together, at most every 8 s, which gives 569. Among [25,000 nodes](target-drill.md#the-second-run) it bounded the voters' load, but its alerts did not settle (F908).

**Costs.** While conditions change, every node makes up to 10 calls in 8 s, to random peers. A dishonest node can cause that too, and make the network report a false problem until the next check.
So a relayed problem does not count where a lost quorum makes a node trust another list. A node of a large network whose own link is broken no longer finds that out by a check of the voters.
