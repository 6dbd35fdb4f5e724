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
