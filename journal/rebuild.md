# Rebuilding from parity without an operator

## Problem

A chunk that lost all replicas stayed lost until someone ran `check --repair`. Readers hid that, because they reconstruct it, so the next loss
destroyed the file. On 10 real processes of a5fea08, a chunk of a 40 MiB file still had no replica 7 minutes after its deletion, and nothing would ever have
changed that. Repair could not help: it starts from a holder, and a lost chunk has none.

A chunk does not name its group, and the stored data must not change. Only the parity list leads from a group to its chunks, and it also leads to
their authorizations, which every release has put into the group's metadata.

## Who notices

| Option | Result |
|---|---|
| The record keepers, which already see a key without holders | They cannot find the group. A pointer from each chunk to its list would be a further record on 20 tables, and existing content has none. Withdrawn records also expire. Not built. |
| Keepers broadcast lost keys, and every node looks them up in an index of its lists | Fastest, and by calculation 1.2 MB a node after a loss of 30% of 20,000 nodes. But anyone could make the whole network work, the index needs every list in memory, and polling is still needed for missed broadcasts. Not built. |
| The holders of a group's other members | They do not know that they are members, and there are 300 of them. |
| A watcher of the catalog | It is an operator, and it waits for voters. It reports; see [losses.md](losses.md). |
| **The holders of the list poll** | Chosen. A node recognizes a list by its size, its first bytes and its key, so lists of every release work, and there is no new stored state. |

A list has 10 to 14 holders. If all polled it, a pass would take that many times as long as needed. If one did, a holder of an earlier release would
leave it unwatched. So the present holder closest to each copy's key polls in every pass, and the others in every eighth: about 3.5 probes a chunk and pass.

## Who rebuilds

The first watcher to ask the node closest to the chunk's key gets a lease of 10 minutes. A watcher defers to leases three times at most, so a lease cannot block a rebuild.

I expected duplicates without the lease in any mass loss. With chunks of 40 kB there were none: 10 rebuilds for 10 shards, because each ends within a second.
They appear when a rebuild outlasts the distance between two watchers' passes, as real chunks do. On links of 1 Mbit/s, each of 3 runs without the lease rebuilt a chunk twice
(`TestSlowRebuildIsNotDuplicated`).

The rebuilder has a budget of its own, at the repair rate. In the budget of repair, reading a group of 60 would have held up the node's urgent copies for 8 minutes.

## Outages and partitions

- A chunk with an unreachable holder gets the 10 minutes that urgent repair waits. One without any holder gets 37 s, in which a holder republishes lost records.
- Before any read, the rebuilder probes the rest of the group, and finds the authorization. Without that, a group that was beyond repair cost 10 MB of reads in
  4.5 minutes, for members of 40 kB. With it, it costs none (`TestGroupBeyondRepairCostsNoReads`).
- At first that step probed the whole group for each lost shard. Four nodes that were cut off from 36 then made 8,600 to 10,900 probes each in an hour. Shards that are
  themselves in the queue now count as erasures without a probe: 1,500 to 3,600. They rebuild nothing either way.
- Retries wait a quarter of the loss's age, up to 6 hours.
- An even partition of over 10 minutes does cause rebuilds on both sides, of about 3% of the chunks, at the repair rate. Neither side can tell it from a loss.

## Cost

Measured in virtual time with the default timers, by `go test ./internal/rebuild -run Measure -measure -v`:

| Case | Result |
|---|---|
| One chunk of 4 MiB in a group of 14 | 50 MiB read from other nodes, and 81 MiB sent by all 20 nodes in the 2 minutes around it |
| 20 of 40 nodes stop; 10 of 420 shards have no replica | 9 are back after 15 minutes, and all after 20 |
| One probe, on a node with temporary access to `ProbeChunk`, both directions | 5.8 kB with new sessions, as in a large network; 2.1 kB with open ones |

On 10 real processes with content that a5fea08 had stored, and no publisher key, the chunk had 5 replicas within 161 s of the nodes' start, and within 229 s if half of them still ran a5fea08.
Those are single runs on a shared machine.

The probe rate is fixed, so a node spends at most 1.2 kB/s on its own probes, and on average as much on answering others'. By calculation:

| Archive | Probes a node and pass | Mean time between two probes of a chunk | First pass after a mass loss |
|---|---|---|---|
| 60 million chunks on 20,000 nodes | 10,500 | 4 hours | 13 minutes |
| 1 billion on 100,000 | 35,000 | 14 hours | 71 minutes |
| 1 billion on 20,000 | 175,000 | 3 days | Two thirds of it in a day, which is 2.2 probes a chunk |

Mass losses cause nearly all lost chunks, so they raise the rate to 16 probes a second, or 93 kB/s. Repair reports a mass loss for a day, which at that rate would have
been 8 GB a node. The rate therefore decays, and the day costs at most 650 MB. A loss of 30% of 20,000 nodes destroys about 146,000 chunks: 10 rebuilds for each remaining node.

### With short timers

The testbed charges handshakes, ACKs and a rebuilder's reads to downloads, so the watchers raise its send ratio where little is read.
`lumen-lab run scenarios/repair.toml --virtual --link-replicas --seed 7302` delivers 173 MB, and has an urgent delay of 10 s, from which all timers of the watchers were derived.
Each row is one run, and runs of one seed differ:

| Variant | Send ratio | Bytes received twice |
|---|---|---|
| No watchers (`--set controls.DisableRebuild=true`) | 2.23 | 2% |
| Passes every 2.5 s, and leases of 10 s | 3.29; 3.8 on an earlier commit | 42% |
| The same, with the raised rate limited to two passes after each loss | 3.61 and 4.24 | 57% and 51% |
| **Passes at least 30 s apart on average, and leases of at least 2 minutes** | 2.35 | 3% |

The ratio was 5.4 while a probe whose first holders failed went straight to fetching a block from each.

I blamed the probes at the raised rate, and was wrong. Counters in the run of 4.24 showed 12,000 probes in the measured time, of which only 1,650 had that rate,
and 6,100 came before the loss, from the burst. They also showed four reconstructions of 4 MiB shards. Two were of uploads in progress, and ended in the first seconds. Two others began
after the loss, 16 s apart, and took 42 and 30 s: longer than a lease, so probably of one chunk. The limit on the raised rate was therefore dropped. In `TestMeasureMassLoss` it had 4 of 10 shards back after 15 minutes,
against 6 without it, and all after 20 in both.

With the two minimums, the measured time has about 8,000 probes and no reconstruction. That run does not show which minimum gains what, nor whether a chunk was lost in it and
found too late: a needed rebuild still costs one group's read. Neither minimum changes anything under the default timers.

The grace period of under a second still lets watchers rebuild chunks whose upload has not finished: 2 in that run, and 4 before. An uploader that takes over 37 s between a list and
its last parity chunk can cause that under the defaults, at the cost of one group's read.

## Takedowns, denylists and revocations

- A takedown deletes nothing and can be undone, so a taken-down chunk is rebuilt, and its new holders withhold it. A withheld shard counts as an erasure.
- A replica that a denylist withholds is a replica. Repair copies it to nodes that serve it.
- The copies are stored as a repair. For a revoked publisher the receivers ask a voter for the mark, which is the only wait for voters: with no holder left, nothing else shows that the chunk
  preceded the revocation.
- Nodes cannot sign, so they add no new parity. That is why the rebuild does not close [F344](bugs/F344-parity-after-an-undo.md).
