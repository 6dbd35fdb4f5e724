# Large buckets of marks split into 16 parts

## Problem

A bucket took 65,536 marks, so uploads stopped for good at 265 million keys. A higher limit alone makes a bucket 977 kB of a 1 MiB message at a billion keys, and every insertion repacks it.
A snapshot of the journal built 4 bytes a mark in memory, 250 MB at that size, and a start read the whole file and then copied it.

## Options

| Option | Verdict |
|---|---|
| More shards | New lists, and every mark moves |
| Always 4,096 parts a shard | Each exchange takes 16 round trips and 36 kB of digests, and a small network pays a record and a map entry for nearly every mark. Not built |
| **Split a bucket above 16,384 marks** | Small networks keep their messages, so earlier releases still exchange marks with them. Marks keep their 44 bits |

A part is packed relative to its smallest suffix. Otherwise the 4 bits that its marks share would be stored for each, which is a quarter more.
A snapshot writes the packed parts as they are, without a copy, and a start reads one record at a time.

`go test ./internal/voter -run '^$' -bench MarksOfOneShard`, with times from a heavily shared machine:

| Keys | Heap of a voter | Journal | Insertion | Query | Start |
|---|---|---|---|---|---|
| 60 million | 10.6 MB | 9.4 MB | 0.27 ms | 0.05 ms | 0.2 s |
| 1 billion | 135 MB | 126 MB | 0.23 ms | 0.05 ms | 2.1 s |
| 2 billion | 259 MB | 236 MB | 0.49 ms | 0.09 ms | 3.4 s |

That is the live heap. A busy node's garbage collector can keep up to as much again.

## Mistyped CIDs (F514)

A CID that is mistyped after its 16th character has the mark of a saved key, so the voters cannot deny it. Whole keys would take 16 times the memory, and would have to be collected again from every disk.
The fetch still times out. If the closest nodes answered and none has a record, the error of the command and of the gateway now says so, and advises checking the CID.
