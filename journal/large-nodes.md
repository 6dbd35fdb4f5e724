# Nodes with millions of chunks

## Problem

With 5 million chunks, a5fea08 needed 136,000 disk reads to start, which is 23 minutes at 100 a second. Idle, it took 1.4 GB and 37% of a core, with a table of 25 million records.
It listed its one directory every 5 minutes, and seven periodic tasks each walked all keys. Placement by capacity makes such nodes common. The goals were 30 s, 400 MB and 2%.

## The directory

| Option | Verdict |
|---|---|
| 256 subdirectories by key, and an index file | After a crash under uploads, all 256 have changed, so it needs a journal too. A node's keys also share their prefix. Not built |
| One directory, an index file and a journal | A second copy of the truth, with a third sync for each chunk, and no cheap way to notice a deleted file. ext4 needs `large_dir` beyond some millions of names. Not built |
| **Parts in the order of arrival, each with a saved listing** | Only the newest part gains files, so a crash needs no journal. A small node keeps its layout |

A saved listing is exactly what one listing of the directory returned, with the directory's ctime from 2 s before. The store never updates it from memory, and does not track its own
changes: any change makes it outdated, so an own deletion cannot hide a foreign one. The price is that a crash during handoffs leaves a few parts to list. Drains, rebalancing and the
scrub therefore go one part at a time. Outdated listings still serve reads, because a read verifies itself. Only denials and changes wait for the complete index.

The parts are under `chunks/parts/`, because an ext4 directory never shrinks: an emptied root would still take 23 minutes to list, whenever a new part changed it.
The migration renames files. In the model of `disk.FS`, a sync of the source directory alone makes the removal durable without the new name, so a lock keeps all other syncs
out of a batch, and a start syncs the newest parts before the root. The power-loss tests fail without either. Hard links would need no lock, but not every file system has them.

## Memory

| Structure, at 5 million | Before | After | How |
|---|---|---|---|
| Index of chunks | 70 bytes a chunk | 39 after a start, 41 after random insertions | 38 packed bytes, in blocks that share their entries with 7 neighbors before they split |
| Co-holders | 32 bytes and spare capacity | 17 after a start, 19 after learning | Leaves in key order name their few nodes by one byte. A search for one node's chunks skips most leaves |
| Saving the co-holders | The whole file in memory | 32 kB | A stream |

A mapped index file was rejected, because a lookup on the packet path would then wait for the disk.

## Upkeep

| Task | Now |
|---|---|
| Scans of chunks and records | Known shortages, changed entries, the keys of holders that have ceased to count, and a sweep of 65,536. The chunks of 8 departed holders among 12,000 take 33 ms |
| Learning co-holders; undoing retirements | The store reports its new and its retired keys |
| Spot check | Draws a key by rank, and compares at most 65,536 |
| Comparison of tables | A window of 131,072 keys. Its digest is a hash over all keys in order and is part of the protocol, so it cannot be cached by file |
| Listing a table's holders; one holder's keys | From each file's set of holders |
| Scrub, listings, migration | At most a tenth of the disk's time each |

The sweep covers a node of the archive in one scan, so existing tests would never have used the changes. The tests of `internal/repair` also passed with a sweep of 1 key.
The audit still walks all keys every 6 hours, the file of co-holders is rewritten hourly if it has changed, and the watcher of parity lists walks them at 4,096 a second.

## Measurements

`bench/largenode`, 5 million chunks and 5 million records, single runs on cores that other work kept overloaded. The first two rows are from an image in memory.
Three times are those until it serves, serves 99% of the chunks, and serves all.

| Build | Start | Resident, idle / highest | Idle CPU |
|---|---|---|---|
| Parts, packed indexes and incremental upkeep | 19 s of CPU; 3,550 reads, or 42 s at 100 a second | 422 / 763 MB | 1.4% |
| Sorted batches, and bounded headroom for the collector | 7.5 s of CPU | 374 MB at the start | |
| On the slowed disk, with the table loading in the background | Serves after 13.6 s, 99% after 17.5, all after 45 | 393 MB at the start | |
| The table waits for the index; 4 outdated parts; free pages are returned | 13.4, 15.1, 25.6 s; and 13.7, 16.3, 27.3 s | 384 / 394 MB | 1.4% |
| The same, with valid listings; with 4 outdated ones | 13.6, 14.7, 25.1 s; 13.6, 15.3, 25.9 s | 384 / 411 MB | 1.4% |

Nodes with all 25 million records took 1.3% too, and 610 to 620 MB. With 500,000 chunks in one directory, the first start served after 13 s and had all chunks after 167 s.
It then moved 448 files in about 2 minutes, and after a crash served all chunks after 13 s.

## Wrong guesses

- **Random insertion would take 4 s.** It took 14 s of CPU, waiting for memory. Merging sorted batches of 262,144 takes 3 s (`BenchmarkOpen`).
- **The chunks would dominate the start.** The provider table has 3 times their bytes. Loading both at once left the newest part last in the disk's queue, for 28 s.
- **A low GOGC when idle would be enough.** Any burst, such as the first audit, doubled the heap. The headroom now follows the memory that has pointers.
- **Counting reads would do.** On a fast disk the node is complete before any timeout, so the order in which it serves was invisible. The image is now behind a slow FUSE file.
