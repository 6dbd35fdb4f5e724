# 100,000 nodes and 2 billion keys

## The routing table

`Covers` fell from every key to none at 24,000 entries. Raising that limit alone has two costs: a whole table no longer fits a message or a slow link's timeout, and
signed changes exceed a home node's 5 kB/s.

| Option | Verdict |
|---|---|
| A table of one prefix on small nodes | Positions by capacity lie anywhere, so placement needs the whole table. Not built |
| Unsigned changes for everyone | A node that passes changes on could then not replace a forged record by a verified one. Not built |
| **Only distributors pass changes on** | The others trust their partner, as clients and nodes behind NAT always have. Small networks are unchanged |

A contact without a signature cannot move a live entry, so a node that has changed its address is still sent signed. A node that passes nothing on rejects pulls, which also sends
released builds to a distributor.

`TestMeasureTableSync`, in virtual time, with sessions of 30 minutes; and `simulateLookups` with 10 readers:

| Nodes | Changes received / sent, signed | Unsigned | Whole table | Lookup p50 / p99 with 24,000 entries | With 131,072 |
|---|---|---|---|---|---|
| 20,000 | 1,408 / 227 B/s | Not used | 0.6 MB | 48 / 226 ms | 48 / 226 ms |
| 100,000 | 7,668 / 805 B/s | 1,860 / 130 B/s | 2.9 MB | 134 / 492 ms | 46 / 218 ms |
| 400,000 | | | | 200 / 508 ms | 136 / 486 ms |

That began at 16,384 live nodes, which the target just misses. After [a run of that size](target-drill.md) it begins at 8,192, and a home node among 20,000 receives / sends 405 / 64 B/s.

The test has one follower. That a departure reaches a distributor is arithmetic: one of its 20 closest neighbors has to be one.

## Provider tables

20 to 30 tables for each of 2 billion keys, with 5.9 replicas, put 3.4 to 5 million records on each of 70,000 reachable nodes. The limit is now 8 million. An eighth of the quota
for it would have taken 4 GB from a node of 50 GB, years before it is needed, so beyond the first gigabyte the share is a thirty-second. The 512 bytes for each record stay:
made-up keys and withdrawals need that margin.

## `network repair`

It read every key of every node even for one shard: 26 copies of 9 bytes, or 470 GB at 2 billion keys. It also gave up on a node at 8.4 million keys, and began again after any failed page.
It now asks only for the repaired shards, retries single pages, and takes `--shards`, which leaves 29 GB for each. Digests would spare the copies of provider tables, but
not those of holders. Having nodes send their keys to the new voters would remove the one machine, but needs a new authorization. Neither was built.

## A small node

`density` with 30 nodes, 5 lookups a second and no marks, in virtual time: 8.4 / 6.9 kB/s sent / received at 8cc5136, and 8.0 / 6.5 after these changes. Both miss the goal of 5.
Of the bytes of all messages in a run, the voters' are 38% and `PEERS` 30%; comparisons of records and `REPAIR` are 9%. In so small a network most nodes vote in all 16 shards.
