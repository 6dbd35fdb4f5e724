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
