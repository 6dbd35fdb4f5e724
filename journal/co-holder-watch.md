# Co-holders watch each other

Fixes F402, F403 and F404.

## The problem

A lost replica was noticed in one way: its holder audited the provider tables near its own ID, and withdrew its receipts. Probes tested only
that a holder answers. But replicas stay where their upload put them, so after growth most old keys are far from their holders' IDs. In a network that
grew from 6 to 196 processes, six disks were replaced 90 s apart. All 8 files were lost, and no repair started (F402). An old disk on a
home node got no wide audit at all (F403), and a withdrawal started no repair if the two closest tables were full (F404).

## The design

The co-holders of a chunk know what an emptied node has forgotten, wherever the key lies. [docs/maintenance.md](../docs/maintenance.md) describes the protocol.

| Choice | Alternative | Why |
|---|---|---|
| A probe's answer has a digest of the shared chunks, besides the boot ID and removal count | Compare whenever a store ID, boot ID or count changes | Without the digest, every restart costs a list of all shared keys in each direction (by arithmetic, 0.5 MB at 15,000 chunks and 180 MB at 5 million), and a prober that has itself restarted must persist each peer's last version, or compare with all. The digest is one sum for each co-holder, updated with the index. It also exposes false and missed notices, which change no version. |
| No store ID | Send it too | Another store needs a restart, so the boot ID has changed already. |
| The version is still sent | The digest alone | A co-holder that has no room for this node in an entry loses that chunk without changing its digest. And during uploads the digests differ all the time; the version tells when that cannot be a loss. |
| A list of positions teaches its receiver | A separate exchange | The index is saved hourly. After a crash, co-holders restore it within a probe interval, and both digests become equal again. |
| The writer sends one notice to each signer, beside the announcement | Name the co-holders in `STORE` | They are not known until the last receipt. |
| A notice only adds. A co-holder that it leaves out is asked | A notice replaces the entry; a survey follows each notice, as before | Anyone can send one, so it must not erase knowledge. A survey costs 4 kB at each of 5 holders, which was tolerable for repairs but not for every upload. |
| Above 1,024 co-holders, a pair probes once in *n* seconds | Always every 140 s; each holder watches one successor for each chunk | 12,000 co-holders would cost 170 kB/s, since each probe then needs a handshake. With 5 million chunks nearly every co-holder is the successor for some chunk, so that saves nothing. A large node is still probed once a second by someone, and alerts and the routing table's sequence numbers bring the other probes forward. |
| Another node at the address of an absent co-holder ends its absence timeout | Wait 24 hours | That is what a lost data directory looks like. If the address was merely reassigned, the cost is surplus replicas. |
| The holder audits the regions of keys that peers claim, and pauses after 8 without a stale receipt | The wide audit of 160 nodes; at most 8 claimed keys an audit | The wide audit is deleted. It cost every restart of an always-on node a lookup of 160 nodes, and missed the keys that matter. |

The report of a withdrawal by the two closest record keepers stays. It is the only fast path for a chunk whose holders all run a5fea08.

## Time until every lost replica is replaced

`TestMeasureNotice`, in virtual time, at a resolution of 5 s. Six holders, two behind NAT, save 12 chunks. 207 nodes then join, so that the keys are beyond
the holders' 160 closest nodes. The faults follow each other on one network, and each build ran once. "Never" means not within 10 minutes, with the chunks still short.

| Fault | a5fea08, version 3 | Now | a5fea08, version 1 | Now |
|---|---|---|---|---|
| A file is deleted | 190 s | 120 s | 25 s | 125 s |
| Two disks are restored, one behind NAT | 50 s | 30 s | Never (1) | 30 s |
| A disk is emptied while all co-holders are stopped | Never (8) | 25 s | Never (3) | 20 s |
| A machine returns with a new key | Never (9) | 35 s | Never (4) | 35 s |
| A node behind NAT returns after 4 minutes with an empty disk | Never (7) | 30 s | Never (2) | 25 s |

A deleted file waits for the store's listing, now every 2 minutes instead of 5, or for a read: the 25 s was luck. With 14 full tables around the keys and
two files of each of 12 chunks deleted, a5fea08 left 11 chunks short after 5 minutes, and now none is. The reproduction of F402 on 196 processes now has 5 replicas of
every file 90 s after each of the six replacements, and its control passes too.

A variant ran 193 processes of a5fea08, and upgraded three of the six holders 2 minutes after the upload, before any had an index. Three a5fea08 holders were then emptied,
90 s apart. Every file was whole again within 270 s of the first loss, but some had only 2 replicas meanwhile, because the upgraded nodes spent two rounds
learning their co-holders. The first round now runs at the start, and the second 19 s later. In a second run, every file had at least 5 replicas 90 s after each loss.

## Cost

| | a5fea08 | Now |
|---|---|---|
| Upload of a 1 kB chunk among 150 nodes, virtual: bytes sent; time | 40,570; 214.1 ms | 42,230; 214.1 ms |
| Those nodes idle with 1,500 chunks, 30% behind NAT: mean and highest B/s sent | 1,260; 2,355 | 1,300; 2,386 |
| The same with a fifth absent | 1,626; 2,898 | 1,711; 3,053 |
| Heap for each chunk | 51 bytes for 8 co-holders (an earlier measurement) | 35 bytes for 11 |
| Distinct co-holders | 4,096 | 32,768 |

The `density` scenario starts every node without an index, so it shows the one-time cost of learning. It ran in virtual time with 30 nodes of 3,000 chunks and no marks, once each.
From minute 2 to 10, a node sent 5.6 kB/s with this change alone, against 4.5, and so missed the goal of 5. That difference was not traced. In a later run that counted bytes by message type,
`REPAIR` took 3.4 MB in the first 2 minutes, for all nodes together, and then 70 B/s a node against 30. `GET` and `FIND_NODE`, which the learner uses, took about 300 B/s more.

A probe and its answer have 280 bytes in an open session, and 1,990 with a handshake. By arithmetic, probes of present co-holders therefore cost at most 2 kB/s
each way, at 1,024 co-holders as at 12,000. No network that large was run; the schedule is tested alone.

An index of 5 million chunks and 12,000 co-holders, on a busy shared machine: 175 MB, 1 µs for the data of a probe, 47 ms to list one co-holder's chunks for a
comparison, 0.5 s to encode it to 85 MB, and 1.3 s to decode it. Scans and saves lock a 256th of it at a time.

## What failed

- The first rate for large nodes was 2 probes a second. A handshake turned out to cost 2 kB, since its first packet is padded, which would have made 4 kB/s.
- With narrow routing tables, a new key at first took 295 s, and left an error behind. Only the co-holders whose tables listed the successor stopped counting the old key. The others
  took it for an absent holder, and did not repair the next loss. Alerts now name the successor.
- A loss at first started a repair only below 5 replicas. Chunks that should have 7 then stayed at 5 for over 3 minutes, until the scan of the right holder.
- Claims at first shared the 10 s of quiet that batches removals. Each co-holder's comparison renewed that wait, and delayed the audit after a start.
- Three tests assumed that a lost replica stays lost for half a minute. The expected failure of K5, five disks emptied 5 s apart, became a race that repair sometimes wins.

## Not solved

A new key behind NAT has no address to recognize. It could answer the handshakes that are meant for its predecessor, but a node would then reveal its identity to any scanner.
