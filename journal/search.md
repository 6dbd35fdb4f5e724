# Search

**Problem.** The voters match only names, so "Moby" did not find `Moby Dick.pdf` inside a collection. The goal is 100 ms at p99 with 10 million paths, and a new upload within a minute.
The pages that came with it fix F530, F532 and F533; F525 and F531 had been fixed with the [catalog](catalog.md) and the [link parser](name-ranges.md).

## The library

500,000 documents of 4 to 9 words, in batches of 2,000, one run each. Times are CPU times, and sizes are those of the test program.

| | modernc.org/sqlite 1.63 | ncruces/go-sqlite3 0.38 | bleve 2.6 |
|---|---|---|---|
| Indexing | 3.1 s | 3.6 s | 52 s |
| Index | 11 MB with its log | Not measured | 100 MB |
| The top 20 for a word in every document, by BM25 | 290 ms | 415 ms | 57 ms |
| The same, by row ID | 0.4 ms | 0.5 ms | |
| Program | 9.9 MB | 15.4 MB | 21.2 MB |
| Compilation, and again with `-race` | 48 s, 88 s | 55 s, 30 s | 26 s, 29 s for its index alone |
| Package initialization, which every command pays | 1.4 ms | 0.4 ms | 11 ms |

SQLite also has the transactions that keep the cursor with the entries, and lets a gateway and `lumen search` share a file. We took ncruces for its page checksums: without them, a
flipped bit silently loses results. Its checksums and its memory mapping together dereference nil in a checkpoint, so `unmappedVFS` hides the latter.

## Ranking without scoring

BM25 visits every match, which would take seconds for `pdf` in 10 million paths. But every result has all words, nearly always once, so BM25 only orders by length. The length is therefore the top of the row ID,
and FTS5 stops after one page. Tiers replace field weights. The rest of the ID is a hash, so every index orders ties alike, and a cursor is valid on any gateway.

## Queries of several words

`go test ./internal/search -run '^$' -bench Search -benchtime 500x -search-paths 10000000` draws paths and queries from one Zipf distribution, whose commonest word is in over half of the paths.
The words are independent, so a long query of common words has few matches, which is the worst case. These are p99s in ms, from one run of 300 to 500 queries each on an AMD EPYC.

| Step | 1 word | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| One flat expression for each tier (on busy cores, which about double the times) | 13 | 192 | 1,025 | 1,584 | 1,974 |
| Rarest word first, in a nest; leaves of 480 bytes; one probe for all tiers | 14 | 49 | 87 | 202 | 128 |
| Word starts as terms, in place of a prefix query (p50 of 4 words: 20 to 13 ms) | 15 | 54 | 86 | 206 | 113 |
| All segments merged into one, which takes 21 s | 14 | 36 | 58 | 160 | 76 |
| A new build, with a term for each work, and tiers that continue after the probe | 13 | 43 | 86 | 159 | 108 |

- An equal mix of 1 to 5 words has a p99 of 87 ms, and of 121 ms before the merge. The build took 3 to 9 minutes on busy cores, and 1 GB.
- The nest alone took single queries from 140 to 3 ms, and from 307 to 39 ms. The other two parts of that step were not measured apart.
- Continuing each tier from the end of the probe gained nothing measurable.
- What remains is about 100 ns for each posting of the two rarest words, or a leaf read for each posting of the rarest. Bitmaps of the common words would remove that, but they would be a second index of our own.

## Other decisions

- **The unit of indexing is a leaf manifest.** An edition shares most of them with the one before: `put --onto` of one file into a million was searchable in 0.24 s. Leaves belong to one work, so that a file can carry its work's words.
- **Moderation applies to results, not to the index.** A denylist then needs no index of its own, and an undo no fetch. The cost is a scan: with a million files taken down, `pdf` took 0.87 s
  while Go dropped the matches, and 0.25 s once FTS5 excluded the work (both on busy cores). The matches below a taken-down directory are still dropped one by one, and the page ends early after 2 s.
- **Cutoffs are applied to a copy of the entries,** since a cursor does not repeat them. Listing everything again after each revocation would have hidden void content later.
- **An offline start showed stale results.** A process without any contact has an empty blocklist, not an unknown one, so it now answers only after the voters have.
- **The index has a cache of its own.** With the gateway's, a million files took the process to 760 MB and filled the readers' cache; now it peaks at 430 MB, mostly garbage.
