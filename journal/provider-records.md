# Provider records as soft state

## Problem

In the first release a record was also a vote. Owners had to catch up by quorum, which refused writes after
a mass failure and still denied saved keys. Marks now decide not-found, so records only have to be findable.
The table had faults of its own:

- bbolt bypassed the injected file system, lost records silently to a flipped bit in a branch page,
  deadlocked after EIO, and took page faults on the transport's loop.
- Records of departed holders stayed, about 6 for each key and turnover, until the tables were full.
- One unauthorized `PUSH_RECORDS` could fill every table for good.

## The table

| Option | Memory for 660,000 records | Why not |
|---|---|---|
| bbolt with an index in memory | The same index | Its pages have no checksums, and it needs mmap and a real file. |
| Pebble | Tens of MB for memtables and cache (not measured) | A `GET` may not read the disk, so it needs the index too. |
| One segmented log | 8 MB | A listing seeks once for each key: 860 s for 86,000 keys at 10 ms (calculated). Deletions must outlive older segments. |
| Signed lists of fingerprints, one for each holder and prefix | 3.4 MB (calculated) | Nodes of the first release cannot use them. |
| **One log for each key range** | **8.0 MB** | Chosen. A listing reads one file, and compaction is an atomic replacement. |

`BenchmarkOpenOnHardDisk`: 111 MB of files, loaded in 3.2 s at 10 ms an operation and 120 MB/s.

Keeping 12 bytes of each key instead of 32 would save a third of the index. But legacy holders compare the last
16 bytes of their keys, and repair and the backfill of marks scan whole keys.

The import does not use bbolt. It reads every page that looks like a leaf, and trusts only the checksum that each
value already had. Branch pages, the freelist and the meta pages are never followed, so they can be garbage.

## Who moves records

Republishing by holders alone was the first idea, and the simplest. It fails twice: a holder that signs only for
verified chunks would read its whole disk for each new table, and legacy holders audit only every 6 hours. So
tables copy from each other, and holders only correct them.

Copying brings back what other tables have dropped. If a node joins every 12 hours and a holder is dropped
after 2 days of a node's own observation, some table is always too young to have dropped it. Digests of keys
without their holders would hide the difference, but also real updates. Instead a comparison names absent
holders, and both sides leave them out of keys with 5 others. Only observed absences are reported, so the
list cannot circulate.

Spill flags are gone. They had to follow churn like records, and were needed only to prove a denial. A full
table now says that it is full, and a reader widens its search whenever the voters have not denied the key.

## Withdrawals

An epoch cannot order the receipt of a wiped node whose clock went back. Refusing that receipt would fail the
upload, and passing the withdrawal back to the signer needs a new exchange through relays. A copied withdrawal
now voids only the receipt with its nonce. The cost is that an older receipt with another nonce can return from a
stale table, until the holder's next spot check. A stale receipt costs a reader one request.

## Records without an authorization

Displacing them for authorized ones would delete the only records of legacy holders from a full table. They get a
share instead, which does not count against authorized writes. An authorization is public, so anyone can also add 27
receipts to a real key; only the first 8 of a key are protected. 5 would let ordinary repair exceed the limit.

## Traffic, and what failed

`density` with `nodes.count=160 density.chunks_per_node=300 lookups.rate=2`, real processes on a shared
machine, one run each. Other services changed between the runs too.

| Build | Mean kB/s sent | Bytes of `RECORDS` | Largest table | Seconds to catch up |
|---|---|---|---|---|
| First release | 2.64 | 13.4 MB | 14,136 | 4.0 |
| First version of this design | 3.39 | 24.4 MB | 18,455 | 8.9 |
| The same, on an overloaded host | 4.13 | 34.3 MB | 46,710 | 8.2 |
| With the three changes below | 2.44 | 5.6 MB | 14,460 | 4.5 |

The changes were measured only together. A log of each task's bytes found them:

- A handover listed every key that the peer had around each of its own: 10 MB for one pass over a table of 2 MB.
  It now compares its keys one by one, at about 40 bytes each.
- A publication took a slow table for a full one and spilled past it. The receivers then handed those records over
  in turn, 535 MB in the first 90 s. Silent tables are now presumed to get the records; that fell to 7 MB.
- A node that started among few known neighbors copied their whole tables. A key must now stay close for 20 s.

`growth` drained 94 to 99 of its 100 nodes in time while a drain audited until no stale receipt was left, which took
four passes that each waited for exited nodes. With one pass, beside a handover that stops at 5 tables, it drained 100.
`NEIGHBOR` messages fell from 81,000 to 44,000, and `FIND_NODE` from 89,000 to 52,000.

Two faults were found only late. The import missed tables of one or two keys, which bbolt stores inside their parent's
page; the test with the released binary found that. And a table that was itself among a key's 20 closest never renewed a
spilled record, although its neighbors were all full; that showed as a flaky test.
