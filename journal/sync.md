# Mirroring in place

**Problem.** `get --overwrite` builds a whole new copy, so it rewrote 270 MB when nothing had changed, needed space for two copies, and could not select files.
It also allocated the holes of a sparse file, failed to remove the old copy of a tree that was deeper than the descriptor limit (both F534), and fetched
the part of a shared pack again (F224).

## What is shared

`get` and `sync` use one `treeWriter`. Once a chunk is verified, from the old copy or the network, it compares each file with the old one before it writes. An equal
file is *kept*: `get` gives it a hard link in its new copy, so the exchange stays atomic, and `sync` only records it. A file of several chunks is hashed first, against its manifest.

## Deciding that a file is unchanged

A small file has no hash of its own, only an offset in a pack, and a pack's key changes with any of its files.

| Option | Result |
|---|---|
| Size and mtime | Manifests have no times, and a local change with a restored mtime stays forever. Rejected |
| Compare the old and the new manifest | Needs the old edition to be available and not taken down, and misses local changes. Rejected |
| Hash everything on each run | Correct without state, but reads the whole mirror. It is what happens without an index |
| **A sorted list of 16-byte hashes of (path, content, size, inode, mtime, ctime)** | One `lstat` for each file. A damaged, outdated or foreign list matches nothing, so it needs no format, lock or validation |

The index is outside the mirror, so the mirror has the CID of its edition. Before it is saved, `sync` waits for a tick of the file system's clock, or a write just after its end could keep the ctime.

## Power loss

A file is staged in `DIRECTORY/.lumen-partial`, synced, and renamed. The files that complete during one flush form the next batch. Above 512 files, one `syncfs` replaces their `fsync` calls.
The first version also called `syncfs` before each save of the index, and a test of three files took 5.9 s beside other writers. It now does so only if it has verified a file that changed since the last save.

## Deletion

Deletion is last, and is omitted if a page or a file was unavailable: the unavailable file can be a local one that was renamed. A file that becomes a directory is a deletion too, so it waits
for the same condition, and its subtree is then written in a second pass. A takedown deletes nothing, because it can be undone, and one moderator's key could otherwise empty every mirror.
A seeded comparison with a model found that a local directory was never searched for selected files if the edition had an unselected file at its path.

## Measurements

8 nodes on loopback, the client on 10 cores of a busy AMD EPYC, one run each. The small collection has 1,000 files of 100 kB on ext4, and the large one a million of 200 bytes on tmpfs.

| Seconds | First sync | No change | Ten changed files |
|---|---|---|---|
| Small, `lumen sync` | 0.42 | 0.08 | 0.17 |
| Small, `Client.Sync` | 0.30 | 0.04 | 0.07 |
| Large, `lumen sync` | 11.2 and 11.7 | 3.9 and 7.0 | 7.8 |
| Large, `Client.Sync` | 11.8 | 6.3 | 6.9 |

With one staging directory and one renaming goroutine, the first large sync took 30.0 s, much of it spinning on that directory's lock. 64 shards and 4 goroutines gave 11.7 s; `get`, which renames nothing, takes 4.8 s.
A large sync without changes lists the whole tree and calls `lstat` on each file. `get --overwrite` of the unchanged small collection writes 0.4 MB instead of 103 MB.
