# Store format

## Problem

A receipt promises that a chunk survives a power cut. The average node has 15,000 chunks and 30 MB of
memory; a rented one may have a million. The packet path asks "do I have this key?" and must not wait
for the disk. Users of other networks report start-up scans that take weeks, quotas that are exceeded,
and nodes that come up empty when a disk is unmounted.

## Options

Only the last was built; the others were rejected on these grounds, without measurement.

| Option | Against |
|---|---|
| Chunks in bbolt | One writer, and a file that never shrinks, so lowering the quota frees nothing |
| Append-only packs | Compaction needs free space, and a node drains when it has none |
| A file per chunk, indexed in a database | A third sync per chunk, and two copies of the truth to reconcile after a crash |
| A file per chunk, with size and state in its name | Start-up lists the directory |

Subdirectories by key prefix would not spread the files, because a node's chunks share a prefix with
its ID. One directory also makes an empty store cheap.

## Measurements

`go test ./internal/store -run '^$' -bench . -cpu 1`; AMD EPYC, ext4 on a virtual disk, warm page
cache, the machine shared with other work.

| Operation | Result |
|---|---|
| Open, 15,000 chunks | 42 ms, 70 bytes of heap per chunk |
| Open, 1,000,000 chunks | 4.9 s, 69 bytes per chunk |
| Create an empty store | 17, 18, 5.4 ms |
| Commit 1 KiB | 3.0, 2.8, 3.5 ms |
| Commit 4 MiB | 12.7, 11.9, 11.7 ms |

A cold hard disk was not measured.

### Reading ranges

The last 64 files stay open with their block hashes, so a read is one `pread` and the hashing, with no
allocation. The first version authenticated the hashes with `VerifyHashes` on each open. That was
assumed to be negligible, but it took 39 of the 75 µs of a 16 KiB read from a file that was not open.
The hashes are now verified when written, and bound to the key by a CRC. That catches damage and
misplaced files; a deliberate forgery on the node's own disk is caught by the scrub and by the reader.

Random ranges in GB/s, the two versions run alternately, three times each:

| Range | 48 chunks (all open), final version | 512 chunks, tree check | 512 chunks, CRC |
|---|---|---|---|
| 16 KiB | 1.75, 1.69, 2.03 | 0.22, 0.24, 0.23 | 0.53, 0.53, 0.47 |
| 64 KiB | 2.21, 2.62, 2.63 | 0.73, 0.74, 0.78 | 1.54, 1.27, 1.18 |
| 256 KiB | 2.63, 3.03, 3.01 | 1.90, 1.56, 1.85 | 2.77, 2.25, 2.45 |

A single 16 KiB read from each of many chunks stays under the 1 GB/s goal: it pays for an open, a close
and 8 KiB of hashes. Downloads read many ranges of each chunk.

## Wrong guesses

**The epoch as a random disk identifier.** Withdrawing a replica must void earlier receipts but not
later ones, so epochs need an order. The identifier stayed, in the marker, and the epoch moved to a
file that is overwritten in place, since a replacement file needs free space.

## Cases that shaped the code

- A process can crash between its rename and its directory sync. Its successor then sees a chunk that a
  power cut would still remove, so confirming an existing chunk syncs too. The crash test stops the
  process at every operation, with and without a successor, and then discards unsynced writes. It
  fails when the file sync or the directory syncs are removed.
- A missing file may be a lost chunk, a concurrent rename or an unmounted disk. Only the first may drop
  the chunk, so a failed read is repeated under the chunk's lock, after checking the marker.
- If the latest authorization always won, a stolen publisher key could re-upload the archive, and after
  its revocation no chunk would have a valid one. The stored one is replaced only when it is invalid.
