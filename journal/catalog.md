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
- A revocation was to name the old key's last valid entries. But the root key is offline and cannot read the catalog. Voters already refuse
  a revoked key, so an entry's own marks are that statement. The cost: a thief's edition from before the revocation stays current until the replacement key publishes.
- Ranking every valid key above revoked ones looked simpler, but revoking the newer of two honest keys would have rolled names back.

## Measurements

docs/catalog.md has the figures. Resolving meets the goal of 1 s in the median. Adding with a name does not: 1.24 s, of which
0.76 s is the save of any small chunk, and the rest the choice of the edition.

With 2 of 10 nodes down, a new client took 1.07 s to resolve, because its lookup waited for them. Asking the closest tables known so far after each
hedge delay gave 0.3 to 0.6 s.
