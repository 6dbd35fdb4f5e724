# Parity across chunks

## Problem

Five replicas protect a chunk, and a 1 GB file needs 240 of them. 22% of such files are unreadable after a
fifth of the nodes crash. Unless stated, figures are single runs of real processes on one 8-core machine.

## Layout

Three 1 GB files were uploaded to 1,000 nodes in virtual time, and their holders read from the disks. Each
figure of availability is 10,000 sampled failures of that placement, with a fifth of the home nodes offline
besides. The additional holders of the last two rows were drawn at random. The tail is that of `peak-failure` on 160 nodes
(107 downloads), with patched builds. Bytes and repair are calculated.

| Layout | Storage | Uploader's bytes | 1 GB unreadable at 20% | 40% | 50% | p99 / max | Read to replace a lost replica |
|---|---|---|---|---|---|---|---|
| None | | | 22% | 98% | 100% | 1.11 / 1.44 | 1 chunk |
| 5 parity chunks for 60, 5 replicas each | +8.6% | +8.6% | 0.00% | 0.70% | 27% | 1.08 / 1.09 | 1 chunk |
| **6 for 60** | +10.3% | +10.3% | 0.00% | 0.33% | 14% | Not run | 1 chunk |
| 25 for 60, one home replica each | +8% | +42% | 0.00% | 0.23% | 3.0% | 1.08 / 1.09 | 60 chunks, for parity |
| A sixth replica | +20% | 0 | 4.9% | 78% | 99% | 1.12 / 1.12 | 1 chunk |

25 for 60 is the most available, but exceeds the 25% that an upload may pay, and repair as it is, also that of
the first release, would give each of those chunks 5 replicas.

**The model was too optimistic.** It gave 0.39% for 5 for 60. Real placements gave 0.70%, and 1.09% on 200 nodes,
which misses the goal of 1%. Chunks share holders, and the two copies of a list have about 8 holders between
them, not 10: losing both accounts for 0.25 of the remaining 0.33%. The sixth parity chunk brought 200 nodes to 0.59%.

After a real loss of 40% of 200 nodes, all 11 measured downloads of 1 GB in two runs succeeded, each of a file with a
lost chunk, with slowdowns of at most 1.32 at 200 Mbit/s. So did 10 of 10 uploads of 1 GB, in 287 to 306 s at
40 Mbit/s. To fit the disk, that run deallocated the bytes of each chunk 30 s after it was stored. It and the first
run of downloads had 5 for 60.

### Members for each parity chunk

Calculated over the catalogs of `peak` with 40 seeds:

| Largest group with 1, 2, 3 parity chunks | Mean / highest cost | Files unreadable at 20% | 40% |
|---|---|---|---|
| 12, 24, 36 | 11.1% / 11.9% | 0.002% | 0.7% |
| **14, 28, 40** | 10.4% / 11.0% | 0.003% | 1.0% |
| 16, 32, 42 | 9.9% / 10.3% | 0.004% | 1.3% |

The first row left no slack. 55 files of those sizes (3 GB) on 100 nodes, over a third of them on the first release, took 12.7% more
disk than without parity, after 15% of the nodes were destroyed and repair had finished. With the second row it is 11.1%.

With the first row, 39 uploads at 20 and 40 Mbit/s took 10.0% longer in total than the same ones without parity. Single
ratios ranged from 0.88 to 1.35, and four were above 1.25, although those files added at most 17% of bytes: each run has other slow holders.

### Files of 2 to 4 chunks

No code replaces a chunk with fewer bytes than it has, and CIDs fix chunks at 4 MiB. Protecting all of a file of 2, 3
or 4 full chunks thus costs 50%, 33% or, with its lists, 25.2%.

| Option, for 8 MiB | Uploader's bytes | Storage after repair | Unreadable at 40%, calculated |
|---|---|---|---|
| Nothing | | | 5.1% |
| A parity chunk from the uploader | +50% | +50% | 0.3% |
| A parity chunk that a holder computes, with a new message | 0 | +50% | 0.3% |
| A parity chunk with 2 replicas, computed by a holder | 0 | +50%, because repair makes them 5 | 0.3% |
| A sixth replica, forwarded | 0 | +20%, and then 0, because repair restores only 5 | 2.1%, and then 5.1% |
| **Parity for the chunks of up to a quarter of the file** | up to 25% | up to 25% | 3.4%; for 5 MB 1.9% |

Only the last keeps both time and storage within 25% and lasts. It protects the manifest, a short last chunk and
a small tree's pages. A file of one chunk is unreadable in 1.7% of such losses, so these files are 1 to 4 times
as exposed as that. If the limit were on time alone, the third row would be the one to build.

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

## Late chunks in streams

A download has the other members in its output. A stream may have to fetch 60 times the range, so it first used
parity only for a missing chunk. The options considered for telling one slow holder from an overload:

| Option | Fault |
|---|---|
| Compare with the client's measured download rate | A new client that reads one range has none |
| Race in growing passes, and stop if parity loses | The first passes are bound by round trips, and lose to a holder of 1 Mbit/s |
| Keep running sums of the members that have been read | Every stream pays CPU and memory, and later members are still fetched twice |
| **Fetch the parity range first, and take its rate for that of each member** | Chosen. It is pessimistic, since members arrive concurrently |

60 MB on a devnet of 10 nodes, on a busy 32-core machine, with one holder of one chunk left. Seconds, before and after:

| That holder | `get` | `cat` | Gateway | Gateway, 1 MB range | `ReadAt`, 1 MB | `Get` to a plain `io.WriterAt` |
|---|---|---|---|---|---|---|
| Sends 1 Mbit/s | 1.0, 1.0 | 35.7, 0.9 | 35.6, 0.8 | 8.6, 0.7 | after: 0.6 | after: 0.4 |
| Is paused | 1.3, 1.6 | 2.5, 1.4 | 2.5, 1.5 | 2.2, 0.9 | after: 1.2 | after: 1.4 |

`cat` of 300 MB, whose group exceeds its cache, took 2.1 and 4.0 s, in 161 and 185 MB of memory. The budget starts at
one group because a share of the bytes read so far would leave a stream whose first chunk is late with nothing.
So one short read can exceed a send ratio of 1.5, and a long-lived client adds at most a quarter.

## What it gains by itself

The same build with and without parity, at the scenario's download rate for each node, with a 1.5 GB catalog.

| Scenario | Nodes | Downloads | Without: p50 / p90 / p99 / max | With | Send ratio |
|---|---|---|---|---|---|
| `peak-failure` | 160 | 107 | 1.04 / 1.07 / 1.11 / 1.44 | 1.05 / 1.07 / 1.08 / 1.09 | 1.140 to 1.145 |
| The same with 40%; an earlier build, virtual time | 150 | 52 | 1.10 / 4.60 / 4 failed | 1.08 / 1.26 / 1.60, none failed | 1.23 to 1.30 |
| `peak-heavy` | 80 | 158 | 1.04 / 1.06 / 1.11 / 1.15 | 1.04 / 1.07 / 1.11 / 1.14 | 1.069 to 1.065 |
| `video`; none of 4 streams stalled | 70 | 182 | 1.04 / 1.07 / 1.11 / 1.12 | 1.04 / 1.07 / 1.10 / 1.12 | 1.129 to 1.124 |
| `peak-diverse` | 160 | 121 | 1.06 / 1.34 / 1.56 / 1.63 | 1.05 / 1.31 / 1.74 / 1.88 | 1.125 to 1.132 |

Parity decides the mass failure, and does nothing for plain load. The guess that it would cut the tail on mixed
links was wrong: p90 was a little better and the slowest download worse, as in two earlier seeds in virtual time (1.77 to
2.81, and 2.12 to 2.39). In one of those the slowest were 1,000 Mbit/s readers that finish in 2 s, which leaves no time to
declare a chunk late, find the list and fetch parity. Why the maximum rises is not known.

## Lost manifests

`check` ended with a timeout that named no file if one file's manifest was lost, and `get --keep-going` gave no
output if a directory page was. Both now go on. A lost page can hold the parents of later entries. They are created
only if their positions lie in that page's range, which no link or file of another page can share.

## Not built

Nodes do not reconstruct. They cannot tell which manifest a lost chunk belongs to.

## The cost of encoding

Parity was the largest single part of `put`, 14% of its CPU time. The library's `EncodeIdx` uses no kernel for several rows, so the first guess was a missing GFNI path.
The limit was memory instead: the six rows have 24 MiB, and an XOR alone into them costs 0.58 s/GB. CPU seconds per GB of content, on a busy AMD EPYC:

| Members in one pass, with tiles of 64 KiB | With GFNI | AVX2 |
|---|---|---|
| 1, by `EncodeIdx` | 1.30 | 1.31 |
| 1, by `Encode` into a tile and an XOR | 1.01 | 1.12 |
| 2 | 0.40 | 0.64 |
| **4** | 0.29 | 0.43 |

Three of four members then have to be copied, which takes 12 MiB. In a profile of `put`, encoding fell to 9%; the whole command's time did not change beyond its noise.
What remains is the transport (25%), reading the file twice (12%), three passes of BLAKE3 (10%) and the scheduler (10%). For files of 20 MB, the search for a nonce is another quarter, and the hash library has no kernel for many nonces.
