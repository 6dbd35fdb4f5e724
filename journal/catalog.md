# Catalog entries are chunks, and marks prove the latest edition

## Problem

Nothing listed an archive's contents, and readers could not find a second edition. An entry has to be as durable as a chunk.
A name must never resolve to an older edition. Both have to work with 5 million entries, and with 40% of the nodes on the first release.

## Options

Only the last was built. The figures of the others are estimates.

| Design | Why not |
|---|---|
| Gossip every entry, as revocations are | 5 million × 330 bytes is 1.6 GB on each node. |
| Entries beside the marks, on the voters | 100 MB for each voter, in every merge and handoff, and a second kind of durable data. It is the only one that would add a name in 3 round trips. |
| A tree of chunks for each publisher, with a mutable root | Each addition leaves 3 or 4 chunks that are never deleted. A lookup takes 3 fetches in sequence, and two machines need a merge of trees. The root still needs a quorum. |
| A replicated table of entries beside the provider records | Its own files, copying, handover, spilling and republication. |
| Entries as chunks, fetched one by one by the reader | No new message, but a search costs 5 million fetches, and a resolution one for each edition. |
| **Entries as chunks, which provider tables fetch and filter on demand** | One message, no stored format besides the chunk, no background work. |

The chunk's key is made to start like the name's hash, as a parity list's does. Tables are soft state, so they cannot prove that an edition is the
latest. The voters can: each edition writes marks, and a reader needs a denial of the next.

## Details that mattered

- One mark has 44 bits. Among 60 million keys, 17 of 5 million names would have had a false next edition, and timed out for good. Hence pairs.
- Marks first shared the name's prefix. 16,000 editions would then have filled a voter's bucket, and refused everyone's uploads. They now share only the shard.
- A writer that stops between its chunk and its marks leaves a gap, at which a reader with stale tables would stop. The next writer therefore writes those marks again first.
- Voters refuse a revoked key, so an entry's own marks show that it was written before the revocation.
- Ranking every valid key above revoked ones looked simpler, but revoking the newer of two honest keys would have rolled names back.

## Naming a revoked key's last valid entries

With marks alone, a thief's edition from before the revocation stayed current, and a name that the thief had created could never be removed.

| Design | Why not |
|---|---|
| A time in each entry, and one in the revocation | The thief chooses the entry's time. |
| A root-signed list of all valid entries, stored as chunks | 80 MB for 5 million. The offline root key cannot upload it, and its loss would stop every name of the key. |
| Tombstones by the replacement key | A new entry format, which existing tables would drop. |
| **Cutoffs of 32 bytes among the revocation list's keys** | Chosen: no new message or file, and the first release passes them on. The price is a limit of 120, so one cutoff can void a whole key. |

## Quorums for names

Names first shared the quorums of not-found. On a devnet of 5 nodes with 2 down, every name timed out while every CID was readable. So did
a shard's names with 5 of its 20 voters down, which at 80% availability is 37% of the time (computed).

| Write, denial | Result |
|---|---|
| 5, all but 4 and at least 5 | As above. |
| Majority, majority | Unsafe on paper: 10 new voters and 6 of the old 20 can write, while 11 old ones with the old list deny. |
| All but 4, any 5 | Not built: publishing would stay as fragile as before, and wait twice for the 16th answer. |
| **All but 9; any 10, or all but 4** | 0.3% of the time without a write quorum, and 0.06% without a denial (computed, without restarts). |

The simulator refuted the first two versions. A voter that left and got a new seat before its removal stayed merged, and writers had not
counted it (seed 148). Counting it was not enough, since a concurrent compaction can remove it (seed 846). A new seat now needs a new merge.
Seed 1350 showed an older hole, which is now a stated assumption: an upgrade whose bootstrap peers have no voters can found two lists.
With that, the 6,000 first seeds pass.

## Not closed: false marks

Any publisher can write the marks of another's next edition, and the name times out until it is published again. To a reader, false marks
and an unavailable entry look the same, so voters would have to authenticate marks. None of these was built:

| Design | Why not |
|---|---|
| Ignore marks for which no table has a record | A table would then give a denial, which turns a timeout into an older edition. |
| Voters hash the signer's name into a name's marks, and keep chunk marks apart by one bit | A collision takes 2⁴³ hashes for a chosen mark, and about 2²⁰ for some mark of 5 million names. Existing names keep their old marks. |
| A preimage with each chunk's mark | The same collisions, and 100 bytes more to 20 voters for every chunk. |
| Voters keep the signed statements | It works, at 100 MB a voter. |

Any publisher can also sign a network repair, which writes marks in bulk, or stop all names by interrupting one. That would have to change first.

## Latency

`idle` with 200 nodes, no lookups, 20 s of warm-up and 20 s at `archive.rate=10`, in virtual time; 132 additions by running clients.

| Change | Named add, p50 / p90 | Resolve |
|---|---|---|
| At first | 1.69 / 2.94 s | 0.42 / 0.64 s |
| Check the edition during the chunk's lookup, write the marks during the announcement; new quorums | 1.36 / 2.87 s | 0.41 / 0.63 s |
| Also end both lookups at a majority | 0.79 / 1.62 s | 0.34 / 0.57 s |

The guess was that the count of round trips mattered most. Timing each phase showed the chunk's lookup at 573 / 1,670 ms, because it waited for
failed nodes; it now takes 145 / 239. Storing (221 / 556), announcing (125 / 236) and the marks' second round (122 / 275) remain.

A `put` of 1 kB on loopback took 153 ms, against 68 ms in the first release (medians of 41 alternating runs on a loaded machine). It now takes
101 ms. The nonce search, 2¹⁸ hashes, runs on all cores and during the content's upload, and marks overlap announcements; these were not timed
apart. Entries without a name need no address, but tables that are in use would leave such entries out of listings.

## Found by trial

- A resolution took one page for each 256 editions, and tables dropped them after 5 minutes. Cached editions no longer end a page, and stay for 48 hours.
- A listing of 1,600 entries took 23 s at 1 Mbit/s, and failed at 500 kbit/s: hedges added to the congestion, and a fixed timeout discarded partial pages.
  Hedging and timing out by progress, with short first pages, still failed, because each page costs a lookup of about 25 kB. With a window of pages instead, it takes
  14 s, 26 s and, at 128 kbit/s, 115 s.
- A listing of 5 million entries seemed to hold over 100 MB. Map tombstones were the wrong guess. It was garbage: the library's key derivation allocates 40 kB a call. The live heap is 3 MB.
