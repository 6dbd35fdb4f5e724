# Parity across chunks

## Problem

Five replicas protect a chunk, and a 1 GB file needs 240 of them. By the model below, 22% of such files
are unreadable after a fifth of the nodes crash.

## Layout

Calculated for independent failures, with three always-on holders and two that are online 80% of the time.
Only the second row was built.

| Layout | Storage | Uploader's bytes | 1 GB unreadable at 20% | 40% | 50% | Repair |
|---|---|---|---|---|---|---|
| None | | | 22% | 98% | 100% | |
| 5 parity chunks for 60, 5 replicas each | +8.6% | +8.6% | 0.00% | 0.39% | 26% | As any chunk |
| 25 for 60, one home replica each | +8% | +42% | 0.00% | 0.00% | 1.7% | Reads 60 chunks for each lost one |
| A sixth replica, always-on | +20% | 0 | 4.9% | 81% | 99.6% | As any chunk |

The third row is the most available, but exceeds the 25% that an upload may pay, and a home node's
departure would cost a 240 MB reconstruction. Its single slow holder also makes it a poor substitute for a
late chunk. One parity chunk for each 12 costs 11.1% over the file sizes of `peak`, of which 0.002% are then
unreadable at 20% (2.0% without), and 0.74% at 40% (27% without).

Replacing a 4 MiB chunk takes 4 MiB of parity, so files of 2 to 4 chunks cannot have both parity and a cost
below 25%. They have none.

## The link from a manifest to its parity

| Option | Why not |
|---|---|
| A signed record beside each replica of the manifest | It is lost with the manifest, and whenever a node of the first release repairs or drains one |
| A signed record on the 20 closest nodes | A second record store, with its own messages, limits, handover and expiry |
| **A list whose key starts like the manifest's** | Chosen |

The chosen link is a chunk and its provider records, so it needs no new message, file or maintenance, and
old nodes keep it. Two copies that each embed the manifest give that 15 replicas, without a second replica
count in placement and repair. The price is a search of 2^18 nonces for each copy, and that the link does not
arrive with the manifest: a reader spends about three round trips on it, once a chunk is late.

Two things that only holders had were needed too. Block hashes let a 16 KiB range be verified without
rebuilding its whole chunk (14 blocks fetched in the test). Authorizations let anyone store a rebuilt chunk.

## What it gains by itself

The same build with and without parity in the preloaded files, in virtual time: a 750 MB catalog, no
uploaders, the scenario's download rate for each node, one run each. With so few downloads, p99 is the maximum.

| Scenario | Downloads | Without: p50 / p90 / max | With | Send ratio |
|---|---|---|---|---|
| `peak-failure`, 150 nodes, 40% crash | 52 | 1.10 / 4.60 / 4 failed | 1.08 / 1.26 / 1.60, none failed | 1.23 to 1.30 |
| `peak-heavy`, 100 nodes | 103 | 1.09 / 1.11 / 1.13 | 1.08 / 1.12 / 1.13 | 1.17 to 1.17 |
| `peak-diverse`, 150 nodes, seed 1 | 69 | 1.06 / 1.33 / 1.77 | 1.07 / 1.29 / 2.81 | 1.17 to 1.17 |
| The same, seed 2 | 60 | 1.09 / 1.57 / 2.12 | 1.09 / 1.46 / 2.39 | 1.18 to 1.19 |

Parity decides the mass failure, and does nothing for plain load. On mixed links p90 was a little better
and the slowest download was worse in both seeds; two samples cannot tell that from noise. The guess that
parity would cut that tail was wrong: in seed 2 the slowest are 1,000 Mbit/s readers that finish in 2 s, which
leaves no time to declare a chunk late, find the list and fetch parity.

Eight uploads of 36 to 86 MB on 100 nodes of `peak` took 9.6% longer in total, and at most 20% each.

On 24 node processes, with all signers of one chunk and of the manifest of a 200 MB file killed, `get` took
3.8 s and `cat` 7.3 s, where the first release timed out. It could read the file again after `check --repair`
without a key.

## Not built

- Streams do not use parity for a late chunk. They would fetch up to 60 times the bytes just when holders
  are overloaded.
- Nodes do not reconstruct. They cannot tell which manifest a lost chunk belongs to.
- A group's chunks are not steered apart. Their keys, and so their holders, are already independent.
