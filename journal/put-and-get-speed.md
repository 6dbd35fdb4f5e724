# The speed of put and get

## Problem

The secret scan, marks, the catalog entry, parity and synced replacements had each made a command slower than
in the first release.

Median seconds on a devnet of 10 nodes, on 8 cores and a disk that writes 200 MB/s, with new content for each run. Builds alternated, 15
times up to 10 MB and 3 times above. Each column is a series of its own, and has the first release in parentheses.

| | Before | After | Slowest run after |
|---|---|---|---|
| `put`, 1 kB | 0.117 (0.051) | 0.073 (0.047) | 0.087 (0.056) |
| `put`, 50,000 files of 1 kB | 2.00 (1.25) | 0.99 (0.96) | 1.32 (1.09) |
| `put`, 10 MB | 0.49 (0.31) | 0.46 (0.31) | 0.49 (0.62) |
| `put`, 200 MB | 1.85 (1.55) | 1.93 (1.62) | 2.04 (1.93) |
| `get`, 1 kB | 0.044 (0.032) | 0.034 (0.032) | 0.037 (0.036) |
| `get`, 50,000 files | 0.64 (0.69) | 0.38 (0.45) | 0.58 (0.57) |
| `get --overwrite` of a synced copy of them | 16.1 (12.3) | 5.5 (6.8) | 8.2 (10.8) |
| `get`, 200 MB | 1.09 (0.97) | 0.86 (1.06) | 1.19 (1.09) |
| `cat`, 200 MB | 0.56 (0.52) | 0.36 (0.56) | 0.53 (0.58) |
| Gateway, 200 MB | 0.61 (0.38) | 0.37 (0.41) | 0.54 (0.55) |

That includes changes to the [catalog](catalog.md), the scheduler and the transport.

## What each change gains

Single runs on a busy 32-core machine, unless in virtual time.

| Change | Gain |
|---|---|
| Write the mark during the announcement | A new client's first small chunk: 8 to 7 round trips, in virtual time |
| Look up while learning that the network is founded | 7 to 5. The first release needs 4 |
| Expand default paths only in the flags that use them | Start: 25 to 23 ms |
| List concurrently, and read small files in batches | `put` of the tree: 5.8 to 4.6 s of CPU, and no time |
| Collect garbage an eighth as often during `put` | Its scan: 0.54 to 0.23 s. Peak memory: 132 to 148 MB, and 159 MB for a large file as before |
| Remove the replaced tree concurrently | About 16 to 6 s, on a file system that discards each freed block |
| Encode parity on 4 cores | 900 to 1,190 MB/s |
| Take a stream buffer's page faults before its fetch | Gateway, 80 MB: 0.25 to 0.19 s. `get` gained nothing, and does not do it |

A tree of 30 files of 20 MB, on 4 cores of a busy machine, three runs each, alternately. Each row is against the one before it:

| Change | CPU s/GB before | After |
|---|---|---|
| Room for the parity builder in the runtime's limit. The collector ran 5 to 8 times a second, and emptied the pool of buffers. Peak memory: 165 to 216 MiB | 18.4, 18.7, 17.6 | 16.5, 15.8, 15.5 |
| One pooled copy of a deferred chunk, instead of garbage and a second copy | 16.5, 15.8, 15.5 | 15.1, 15.5, 15.0 |
| Hash 16 nonces at each level before the next, so that the processor overlaps them. The search alone: 0.21 to 0.13 s | 15.3, 15.7, 15.7 | 13.8, 14.5, 14.0 |

## What failed

- **`syncfs` in place of 50,000 syncs** cut that step from 3.7 to 2.3 s. But it also writes an old copy that is still
  dirty, whose removal then takes 5 s instead of 0.8. 16 and 256 concurrent syncs were both slower than 64.
- **Turning off GFNI** in the Reed-Solomon library: `EncodeIdx` makes one pass for each row either way.
- **Hard links to unchanged files** were not built. A program that still writes to the old copy would change verified output.

## What remains

- A small `put` saves its catalog entry after the content, so that no entry names unsaved content, and searches 2^18 nonces for it.
- One large file is far from 3.5 s/GB. By its profile, sending, the two reads, one hash and the parity code alone take about 3.2. A chunk is still hashed three times, of which two (7%) could be saved.
- A large `put` is bound by the one disk, and parity adds 16% of bytes to 10 MB.
- Replacing a copy that is not yet on disk takes 5.1 s against 1.6 s, because the first release syncs nothing.
