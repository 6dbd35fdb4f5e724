# Directory format

## Problem

Every saved chunk costs 5 synced stores and 20 synced provider records, and every chunk that is
fetched in sequence costs a round trip. Published CIDs are permanent, so the format cannot be fixed
later.

## Options

Only the last was built. The other rows are counts of files and directories, not timings.

| Option | 50,000 files of 1 kB in 2,611 directories | Go 1.26 tree: 15,036 files, 1,667 directories, 233 MB |
|---|---|---|
| A chunk per file and a manifest per directory | 52,611 chunks | about 16,700 chunks |
| Packs, and a manifest per directory | over 2,611 chunks; a round trip per level | over 1,667 chunks |
| Packs, and small directories inlined in their parent | few | few |
| Packs, and one B-tree of all entries (chosen) | 40 chunks | 101 chunks |

Inlining needs a second mechanism for a directory that outgrows a chunk, a rule for when to inline,
and a counter against trees that list one subdirectory many times. The B-tree needs none of them:
its keys strictly increase, so a page cannot be used twice.

The price is that subdirectories and small files have no CID, and that equal subtrees at different
paths share no packs.

The key is (parent path, name), not the full path. With full paths, the entries of one directory
are interleaved with all their subtrees, and listing the root would read pages all over the tree.

## Boundaries

Cutting packs at 4 MiB would shift every later pack when one file is added. Boundaries come from a
hash of the entry's path instead. Deleting the first 100 of 50,000 files of 1 kB changes 4 of 39
chunks (`TestSmallFilesShareChunksAcrossVersions`). Packs average 2.6 MB as a result.

## Round trips

From an in-memory store that delays every fetch by 100 ms, on a busy 32-core machine, one run each:

| | 50,000 files | Go tree |
|---|---|---|
| `GetPath` | 0.62 s | 1.0 s |
| `fs.WalkDir` and `ReadFile`; a pack is cached at its third range read | 9.0 s | 18.2 s |
| The same, loading the next 4 chunks at that moment | 1.4 s | 4.8 s |

The guess that caching whole packs would be enough for `fs.FS` was wrong: it still paid three round
trips per pack. What remains in the Go tree is its large files, which are opened one at a time.

## Resuming

A download keeps no journal. It hashes what is on disk, for a pack by concatenating its files, and
fetches the chunks that do not match. That is also right after a power loss, which a journal would
be only with a sync per file.

Resuming conflicts with exclusive creation, which is what detects names that collide on a
case-insensitive file system. An existing entry is therefore reused only if the directory listing
has exactly its name.
