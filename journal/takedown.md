# Takedowns are gossiped, and enforced by readers as well as holders

## Problem

Unlawful content could not be stopped. Holders on the first release serve anything, a small file shares its verification blocks with its neighbors, and
caches and parity both produce bytes without asking a holder.

## Options

| Design | Result |
|---|---|
| Only holders enforce, with statements stored at the chunk's key | With 40% old nodes, 92% of chunks have an old holder. A small file cannot be blocked at all. |
| The downloader refuses blocked ranges | It sees whole blocks, and never a cache hit, so it would fail neighbors and miss cached files. |
| **Every node has every statement. Readers check each file's exact ranges, and holders withhold wholly blocked blocks** | Chosen. The price is a limit of 3 MiB for all takedowns. |

The check is where a file's offset becomes a range of a chunk, which comes before the cache, parity and older copies.

## A new reader's first round trip

A reader must know the statements before its first byte. The first version pinged its first peer for a digest, on the guess that no body arrives
before the second round trip. A small root chunk does: the first read took 85 ms instead of 42 ms on a 40 ms link. Pinging first would have
displaced the `GET` from the handshake. A flag in the peer record, which the handshake carries, removed the difference. It is not the digest,
because each change of a record spreads to all routing tables.

## Other decisions

- A holder cannot prove a withheld block, so repair would have copied blocked chunks without end. It accepts the rejection as proof if it knows the takedown too.
- File manifests are not blocked. They have only hashes, and `check` needs them.
- A revoked moderator's statements are void. Keeping the earlier ones needs an order between statement and revocation, and would let a stolen key fill the set for good.
- The trial on a devnet showed the same small file in two editions in different packs, and the preview said nothing. It now lists files of the same name and size.

## Is 3 MiB enough?

It holds 10,556 takedowns of small files or, computed, 5,300 of 50 MB: 1.5 to 3 a day for ten years. A higher limit was rejected for its cost.
The reader has 50 Mbit/s and 3% loss, in virtual time, which leaves out verifying the signatures.

| Takedowns | Size | Heap of a node | A new reader's first read |
|---|---|---|---|
| 0 | | | 0.14 s |
| 1,000 | 298 kB | 0.8 MB | 0.39 s |
| 10,556 | 3.1 MB | 7.9 MB | 1.04 s |

The risk is one large directory, which can use it all, so the preview states the cost. Dropping undone takedowns would let a stolen
moderator key erase them beyond a revocation.

Polling for digests adds 30 bytes/s each way to an idle node: 1.707 against 1.678 kB/s sent, in one run each of `idle` with 100 nodes for 240 s.

## Editions that share a parity group (F790)

Every edition of an updated tree lists the groups of its base. A takedown read, encoded and uploaded the replacement once for each edition, in no order.
It now keeps the groups that it has saved, and begins with the edition that it names. With 73 editions and a group of about 24 MB, on a loaded devnet, one
run each, that took 16 s of CPU instead of 27 s. The rest, about 0.2 s for each edition, does not depend on the size of the group.

That rest was round trips: the search for each edition's lists, and their saves (F792). After the named edition, 16 now run at once, and only the encoding
is serial, for its memory. With 17 editions, in virtual time, the takedown took 4.2 s instead of 10.6 s, in one run each.

## A small file that is uploaded again (F795)

A takedown named a packed file as a range of its pack. `put --onto` with the same file made a new pack, which was readable and found by search.
Manifests have no hash of a packed file, so no reader can recognize it before it has all of its bytes.

| Option | Outcome |
|---|---|
| Readers hash each small file and look that up | Rejected. It would stop a modified uploader too, but a range would need the whole file, each file would cost a round trip once takedowns exceed 3 MiB, and search reads no content |
| The uploader compares paths and sizes with the base edition | Rejected. It misses a renamed file, and refuses a corrected one |
| The uploader gives a covered file a chunk of its own, which readers block | Rejected. The CID of a tree would depend on the takedowns |
| A new field with content hashes | Rejected. It needs its own index and lookup, and a5fea08 would ignore it |
| **The statement also has the range of the chunk that the file is by itself, and the upload's scan looks up each small file's hash** | Chosen. Nodes, the protocol and stored statements do not change, and a5fea08 blocks the file's own CID. A takedown of such a CID also stops its upload in a tree |

- The hashes made the preview of a takedown in force report twice its size. The statement now has the totals of the stored ranges, which earlier releases skip.
- The moderator reads the files before the statement, since holders withhold them afterwards. For the same reason a file that is blocked already got no hash (F862).
  A directory's takedown now copies the hashes of the takedowns below it, with one query for each path. It cannot copy from a wider one, or from another CID's: a statement does not say which hash is of which file, so it would block files that it does not cover.
- A directory can have a common file, such as a license text, which nobody could then publish. `--allow-copies` is for that.
- In a network with takedowns, the scan reads small files whole, instead of their first 64 KiB. An upload of a tree fails while its program knows the takedowns to be incomplete.

## Empty files (F741)

An empty file has no range, so search showed its name. A takedown that covers one now has a range of a key that is derived from its path, and search looks up
the keys of an empty file's path and of its ancestors. A key of the CID alone would fail at the next update, which inherits the file, so there is also one for each name of that CID.
A key of the path alone would hide that path in every tree.
