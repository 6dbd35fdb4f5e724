# The rebuilt code on 20,000 nodes

[earlier-benchmarks](earlier-benchmarks.md#20000-nodes) has the figures of `drill` at 7b3324c. This is what the run found.

## The rehearsal showed none of it

On 2,500 nodes and 30 machines of 6 cores, at ebd93f6 and the same load per node, there was no violation. `peak` had 1.08 / 1.17, the minute after the
failure 1.08 / 1.19, and a crowd of 250 readers 1.14 / 1.38. The machines were 47% busy, and their network added 2 ms.

We sized the full run from that, with a ninth fewer cores per node, and were wrong. The machines were 66% busy, and their network's round trip rose from 2 to 27 ms at the median once `peak` began.
The first release had reached 1.11 / 1.28 on 1,440 cores, and this run had 1.08 / 1.57 on 1,280. We cannot say how much of that tail, and of the lookups' time, is the product's.
The next run needs at least 1,600 cores.

Joining took 56 s on the machine that we watched, and its files were uploaded after 98 s. Two machines were late.

## Faults

| Fault | Cause | State |
|---|---|---|
| A client's process panicked | A search of width 3 met full tables that listed holders, and computed a negative index | Fixed; `TestSpillSearchCompletesFromAnyWidth` |
| The crowd had 2.27 / 3.61 on idle machines, where the first release had 1.16 / 2.62 | Two chunks with adjacent keys, below | Improved |
| Names were refused in two shards for a minute after the failure | [Their lists had grown to 30 voters](voters.md) | Improved in the simulator; not run on real processes |
| A download timed out with 5 holders up | Probably [dials that stopped the pacer](read-timeouts.md) | That is fixed; not run at this size |
| Two more downloads timed out, with 22 and 6 known holders | Unknown. One received only small answers for 30 s; the other left no trace | Open |
| Seven lookups on running machines timed out, six of them after the failure | The checker excused them, since no signer stayed reachable and not overloaded | Not examined further |
| Uploads had 56-61% of the uplink, and 40-43% after the failure | Probably the limit on new NAT entries: an uploader meets new peers for every chunk | Open |
| The return of 4,000 nodes raised the storage nodes' CPU use from 310 to 510 cores | Not profiled | Open |

## Chunks with adjacent keys

Four chunks of the crowd's file had their first block after 0.3 to 1.4 s. The fifth had it after 2.4 to 5 s and about 69 rejections, and most readers rebuilt it from parity.

We first blamed old holders, which give copies no priority. But the chunk's key began with `7aa2`, and another's with `7a45`. Candidates for copies were ordered by distance, so both
chunks offered copies to the same nodes in the same order. A node takes only one large copy at a time. The later chunk thus spent its 48 declines at once, and then made one offer every 2 s.
A crowd of 300 never needs that many copies.

Ties are now ordered by a hash of key and node, and an accepted offer pays for a declined one. We did not measure the two changes apart.
Seed 59 of `flash-crowd` has such a pair of keys. One run each, with 2,000 readers on 5,000 nodes and 36 machines:

| | Slowdown p50 / p99 | Send ratio | The later chunk's first block |
|---|---|---|---|
| Before | 3.07 / 4.24 | 1.41 | 6.4 s |
| After | 1.63 / 2.45 | 1.28 | 1.6 s |

Both chunks still share the same 1,024 candidates, whose rented nodes of version 3 barely cover their demand. A wider choice is the next thing to try.

## 1,000 machines

`small-machines` has not run. A rehearsal of its load, with 400 nodes on 20 machines of one core, used 29% of them, and all 19 downloads succeeded.
