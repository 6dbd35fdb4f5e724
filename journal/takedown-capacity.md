# Takedowns and revocations that do not run out

## Problem

Every node and every new reader copied all takedowns, in one file and with a list of all IDs in each request. That limited a network to 3 MiB: 5,300 files of
50 MB, which a reader at 256 kbit/s waited 100 s for. A network file had one list of 240 revoked keys. An archive of 5 million entries reaches both.

## Takedowns

| Option | Verdict |
|---|---|
| Raise the constant | Every new reader would download 300 MiB |
| A Bloom filter for readers | It still grows with the set: 7 million ranges need 8 MB |
| Holders attach the statement to their refusal | One holder without it, a cache or parity would deliver the bytes |
| Shard the statements by key, as provider records are | Holders lie anywhere, and decide on the packet path. Each read would also need a second lookup |
| An index on disk | The packet path cannot wait for it |
| **All nodes keep the set, and readers of a large one ask by chunk** | Chosen |

Nodes keep the statements in segments of 1 MiB and an index in memory, and compare ranges of IDs by digest, 16 ways and 3 deep. A segment is named by its hash, so
a start verifies no signature again. Up to 3 MiB a reader copies the set as before, so nothing changes for any network that could exist, and no mixed network depends
on the new request. Beyond it, the reader asks 3 nodes about all chunks of a manifest at once. The answers are signed statements, so their union is safe, and
2 answers keep one stale node from hiding a takedown or an undo. First pages have 8 KiB, or each of the 3 would send a statement of up to 3 MiB.

The parity code asks a blocklist about chunks in about 15 places, without a context. Instead of passing keys through all of them, the resolver returns a blocklist
that looks chunks up on demand, and has a sticky error. A caller that asks for the whole of a large set gets an error, so a forgotten caller fails closed. So does a5fea08.

A stolen moderator key can now fill 640 MiB instead of 8, so a node keeps at most a 16th of its quota, and reads as a client beyond that. A full set no longer
drops its largest statements to converge: nodes refuse further ones, and a revocation frees them.

### Figures

`go test ./internal/takedown -run FullSet -v -full-set-ranges 13`, and a devnet of 5 nodes with that set, on a machine with a load of 70 on 32 cores:

| At 537,871 takedowns of 13 chunks, 311 MB | |
|---|---|
| Verifying and saving them; loading them at a start | 55 s; 14 s. With 1,045,058 takedowns of one chunk: 107 s; 8 s, and a heap of 170 MB |
| Heap; resident memory of a node | 386 MB; 430 to 570 MB |
| Checking a chunk on a holder | 1.5 µs |
| A new client's `cat` of a blocked file; with one takedown | 73, 83, 72, 110 ms; 75 ms |
| A new client's `cat` of 50 MB; with one takedown | 342, 269, 289 ms; 545, 676, 589 ms, at another load |
| `takedown` of a further file | 137 ms |
| A new node copies the set, and reads by lookups meanwhile | 90 s, and 387 MB received, chunks included |
| Revoking the moderator frees the disks | Within 20 s |

In virtual time with a round trip of 40 ms (`TestReadersOfALargeSetFetchOnlyWhatTheyNeed`), a new reader of two files takes 168 ms and 3,781 bytes with one takedown, and 209 ms and
4,855 bytes with 3 or 8 MiB of them. **That is one round trip more**, for the lookup that follows the manifest, and it does not grow with the set. Overlapping it with the first range
would request blocked bytes, and was left out.

**Wrong guesses.** The index was estimated at 250 MB: growing its buckets fragments the heap. The first new node received 690 MB, because every peer also pushed 8 MiB
at each ping; a node that lacks more than that is now sent nothing.

## Revocations

A node already kept the union of up to 64 lists. A network file now starts a new list when the last has 240 elements, up to 256 lists, or 61,440 keys and cutoffs. Only the last
list changes, and nodes send the hashes of their lists and then only those that differ. A longer list would have been simpler, but a5fea08 could not store it, and each change
would resend it. With a chain, running a5fea08 nodes enforce up to 15,360. They cannot read a network file with over 240, and keep their old one.

Adding lists one at a time sorted all keys for each, so the set now adds them in one pass. A client keeps the lists in its peer directory, so it fetches them once.

On a devnet of 5 nodes and one of a5fea08, at 61,440 keys (a file of 4 MB): `revoke` takes 0.8 s and `announce` 1.2 s. A new `cat` takes 50 ms with the network file from before
the revocations, as it needs none of them, and **0.3 s with the full file**, which it verifies. `resolve` takes 0.5 s and 0.3 s. The node of a5fea08 followed to 15,000 keys and
stayed there, and took 11 s to merge them. At first `revoke` took 43 s, because its output was joined in quadratic time.

## Confirmation in a partition

`takedown` and `announce` needed most of 20 neighbors, and any side with 11 nodes has those (F37). They now need most of their neighbors and the voters of all 16 shards: up to
340 nodes, which a partition does not take off the lists. One shard would be cheaper, but a side with 45% of the nodes has most of 20 voters about one time in four.

An earlier attempt was reverted because it blocked moderators for good after a mass failure. This one differs in two ways. The preview needs only the neighbors, and
the statement is sent and takes effect whatever the count, so only the exit code says that it is unconfirmed. And lists shrink by retirement or `network repair`, after which the commands exit 0.
A bare majority was not enough: 11 of 24 nodes had most of the 20 voters in 5 of 15 runs of the test. From 20 recipients on, the commands therefore need three fifths.
After a loss of 40 to 50% they then exit non-zero until the lost voters are retired. A side that has nearly half of the nodes can still, rarely, have three fifths of the voters, but two sides cannot both.
