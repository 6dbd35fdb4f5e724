# Reporting losses (F503, F504)

## Problem

With every replica of 7 chunks deleted, which destroyed 4 of 8 files on 10 real processes of a5fea08:

| Command | a5fea08 | Now |
|---|---|---|
| `network health` | Exit 0: 37 of 37 chunks have 5 replicas (F503) | Exit 7: 7 of 28 have none, and it names the 4 files |
| `check` of a destroyed root | Exit 4, retryable: "too few nodes answered" (F504) | Exit 7, not retryable |
| `catalog check` | Exit 1: 5 files, and 4 chunks without a replica (F504) | Exit 7: 8 files, 4 of them lost, and 7 such chunks |

The survey drew its keys from provider records, and holders withdraw the records of what they have lost. No command distinguished a loss from an outage.

## What the sample is drawn from

| Option | Result |
|---|---|
| Provider records with their withdrawals | Those expire after 2 days, so the report would turn green again. |
| The voters' marks | A mark has 44 bits of a key, and interrupted uploads and a5fea08's names have left marks without a chunk. Nor does it lead to a file. |
| **The catalog** | Chosen. An entry names a root, and each draw descends through the manifests to one byte's chunk. |

The sample of records stays for the publishers' shares, which have to include content that nobody has entered in the catalog.

## When a chunk is lost

"No holder is on record" is also what a checker sees in a partition without the key's record keepers. I first meant to require a quorum of the shard's voters. But a mass loss
takes voters too, so it would have hidden exactly the losses that matter. Instead 3 nodes have to say that they are among the 20 closest to the key, counting the unresponsive ones
that they know. They also name the holders that they have seen absent for 24 hours: without that, a machine that never returns would be an outage for ever. One voter's mark is still needed for a
key without any record, since a mistyped CID looks the same.

A file is lost if its margin is negative although every chunk that is not lost counts as present. That reuses the computation of margins, block by block, in place of a second rule.

Exit code 7 is new. Keeping 1 for losses and giving outages 4 would have changed as many results, and would have left a destroyed file with the code of a chunk with 4 replicas.

## Each chunk once a pass

Editions share most chunks, and each was checked once for every entry.

| Option | Result |
|---|---|
| A set in memory | Over 2 GB for 60 million keys. |
| A bounded cache, or a Bloom filter | The first reads shared chunks again, and the second skips some that were never read. |
| Dividing the work by chunk key | Every machine would walk all manifests, and none could judge a file. |
| **A temporary bbolt file** | Chosen. For 1 million keys: 83 bytes each, 1.7 MB of heap, and 88 µs each on a shared machine. |

The file is not synced and not kept, so a restarted process reads shared chunks once more. Machines divide the catalog by entry, with all editions of a name together.

The metrics used to restart from zero with each pass, which would have cleared the alert of a loss until the pass reached it again. They now keep the last complete pass's counts.
