# Hash and block verification

## Problem

A download takes ranges of one chunk from several holders, so a range must verify by itself, in any
order. The key should still be a hash that a standard tool prints. Holders verify what they serve, and
the serving goal is 2 Gbit/s per core including encryption, so hashing must take a small part of a core.

## Options

One core of an AMD EPYC with AVX-512 and SHA-NI, shared with other work (allow ±35%), 4 MiB chunks.
These figures are from the survey that preceded the code.

| Option | Hash, GB/s | Verify a range, GB/s | Extra bytes |
|---|---|---|---|
| SHA-256 | 1.5 (0.4 without SHA-NI) | Whole chunk only | 0 |
| BLAKE3, zeebo v0.2.4 | 2.6 | Whole chunk only | 0 |
| BLAKE3, lukechampine v1.4.1 | 1.4 | Whole chunk only | 0 |
| Bao, 1 KiB groups | 0.38 | 0.19 | 262,088 stored, 776 per proof |
| Bao, 16 KiB groups | 4.0 | 1.9 | 16,328 stored, 520 per proof |
| Bao, 64 KiB groups | 4.6 | 2.9 | 4,040 stored, 392 per proof |
| Flat list of 16 KiB chaining values, lukechampine v1.5.2 `guts` | 5.7 | 6.1 | 8,192, stored and sent once |

## Decision

The flat list. 16 KiB is exactly one 16-way SIMD compression, and its chaining value is a node of the
ordinary BLAKE3 tree, so the key is what `b3sum` prints. A reader fetches the list once (0.2% of the
chunk, against 3.2% for a Bao proof with each block).

`go test ./internal/chunk -bench . -cpu 1`, three runs:

| Operation | Result |
|---|---|
| `HashBlocks`, 4 MiB | 3.7, 6.0, 6.1 GB/s |
| `VerifyHashes`, 256 hashes | 40, 39, 39 µs |
| `VerifyBlock` | 6.9, 6.9, 6.9 GB/s; no allocation |

The cost is a dependence on the library's low-level `guts` package. A test compares the result with the
plain hash at 31 sizes around the tree's boundaries. Nothing was measured on ARM.

## Wrong guesses

**"A list that hashes to the key is the right list."** It is not. For blocks a, b, c, d, the list
[a, b, parent(c, d)] has the same root, and a and b verify against it. No wrong byte can pass, but c
then fails, and the reader would blame an honest holder. So the list's length is checked against the
manifest's size, and without a manifest it is trusted only once the last block verifies. Bao has the
same property: a middle slice verifies under a wrong length.

**"Any input with the right chaining value is the block."** The two 1 KiB leaves of a 2 KiB chunk also
form a list with the right root, and the first leaf has the same counter as block 0. `VerifyBlock`
therefore requires every block but the last to be exactly 16 KiB, and rejects empty ones.
