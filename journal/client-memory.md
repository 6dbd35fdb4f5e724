# One memory budget, and a cache of blocks

## Problem

Each transfer and open file had its own 64 MiB, beside a 32 MiB cache of whole chunks that only files of
one chunk used. Reading 512 bytes from each of 200 open files took 1.6 GB, and 200 `cat` commands took
their node to 2.3 GB. 128 readers of a 100 MiB file fetched 13.4 GB. Random reads of 20 kB files fetched
10 to 21 times their bytes, because the third read of a pack fetched all of it.

## Design

Everything that a reader fetches is a segment of whole blocks in one cache. Read-ahead is a pin on a
segment, so sharing a fetch, bounding memory and cancelling unneeded fetches are one mechanism.

Considered and not built:

- **A semaphore that transfers wait for.** A paused video or a blocked pipe would hold it, and a `Put`
  that reads from a `Get` of the same client could deadlock. Instead each may always have one request.
- **Plain LRU for read-ahead.** A fast reader evicts what a slow one has not read yet.
- **One entry for each block.** 256 entries and a copy for every chunk.

The node's socket does make callers wait, because there the memory is the node's. It drops a caller that
does not read for 10 s, which then repeats its call.

Small files were slow because only `fs.FS` had read-ahead, for each view, and the gateway has a view for
each request. A tree is now treated as the concatenation of its files, and the client tracks runs of
adjacent reads in it. Counting reads for each pack cannot tell a traversal from random reads; adjacency can.

## Results

Blocks are counted in `internal/files/cache_test.go`, with a round trip of 100 ms.

| Case | Mechanism that decides it | Result |
|---|---|---|
| 64 readers of one file | Shared segments | 770 blocks fetched for 769 |
| 12 readers of different speeds in 16 MiB | Pins and equal shares | 4,609 for 4,608 |
| 600 random files of 20 kB | Ranges of packs | 1,004 for 1,001 |
| One chunk repeated 50 times | The cache; in `get`, one task for all occurrences | 257 for 256 |
| 7,000 files of 4 kB, one after another | Run detection | 8 round trips |

On 24 node processes on loopback, on a machine with other load, three alternating runs over 50,000 files
of 4 KiB took 1.04 to 1.30 s with `get`, 0.97 to 1.22 s with `fs.WalkDir`, and 0.94 to 1.39 s as the
gateway's tar. 200 `cat` commands of 20 MB each took their node to 267 MB.

The price is one more copy of each byte and a fuller cache: `cat` of 200 MB went from 0.98 to 1.2 s of
CPU, and from 86 to 130 MB. `get` went from 90 to 158 MB, because its window doubled.

[read-ahead](read-ahead.md) later replaced the equal shares of streams.
