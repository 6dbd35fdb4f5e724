# The voters store the catalog's signed entries

## Problem

An archive needs a list of its contents, and names that follow editions. A name must never resolve to an older edition, and a
listing must have every entry or fail, with 5 million entries and a changing set of nodes.

The first design (up to a5fea08) stored an entry only as a chunk whose key starts like its name's hash. Provider tables were the index,
and 12 kinds of anonymous marks on the voters stood in for a register, a lock and a Paxos round. Tables prove nothing, so a listing's
completeness was inferred from the gossip of departures. One round of fixes took the package from 1,752 to 3,890 lines, and left wrong
answers: K15, F261, F263, F185, F164, F165, F15, F401, F39. K33, F203, F209, F271, F367, F368, F399, F184, F187, F190 and F507 were timeouts
or false alarms with the same two causes.

## Options

The figures of those that were not built are estimates.

| Design | Result |
|---|---|
| Gossip every entry, as revocations are | 5 million × 330 bytes is 1.6 GB on each node |
| A tree of chunks for each publisher, with a mutable root | Each addition leaves 3 or 4 chunks forever, two machines need a merge of trees, and the root still needs a quorum |
| Entries as chunks, indexed by provider tables, with marks | Built first, see above |
| One roster of 32 nodes that store everything | 100 GB each at a billion chunks, and in effect central servers |
| **Entries on the voters of 16 shards, and as chunks for a rebuild** | Chosen. The first design had rejected it for its 100 MB on each voter, which was the wrong guess: the inference cost more |

## Results

`go test ./internal/catalog -run Measure -measure 1000 -v`: 60 nodes in virtual time, round trips of 20 to 250 ms, 3% loss, 30% behind NAT,
40 samples, p50 / p90. a5fea08 ran its own version of the test with 200 entries.

| | a5fea08 | Now |
|---|---|---|
| Resolve | 448 / 579 ms | 122 / 133 ms; 425 / 501 ms from a client without state |
| Publish a new name | 2.38 / 2.57 s | 0.88 / 1.01 s, which misses the goal of 0.8 s; 1.00 / 1.11 s with the lookup of lost chunks in a round of its own |
| Publish a second edition | 2.70 / 2.92 s | 0.84 / 1.00 s |
| Record without a name | 0.68 / 0.85 s | 0.79 / 0.93 s: it first reads whether the entry exists, since its time makes each one differ |
| List | 320 entries in 1.1 to 1.8 s | 1,120 entries in 0.4 s |

In `put`, the first read overlaps the upload. The longest part of the rest is the chunk: a lookup, its copies and its mark.

`lumen catalog` listed 600,000 entries from 5 processes on loopback in 7.7, 10.0 and 13.9 s with 8 cores, on a machine with a load of 85 on 32 cores.
That is 43,000 to 78,000 entries a second, against a goal of 100,000. It took 68 µs of CPU time for each entry, which includes one signature check, and at most 107 MB
(87 MB for 100,000). A search took 1.3 s, and a listing from a cursor of 4.5 kB with nothing new 0.1 s.

A rolling upgrade of 28 real processes was probed with both releases after 4, 12, 17 and 24 nodes, and gave no wrong answer. With 4, only the old programs
had names. With 12, neither had. From 17 on, the import was complete within 40 s, and the old programs were refused.

## The round trips of a publication

Under the load of `peak`, publishing took 1.1 to 1.6 s and resolving up to 0.5 s. Timers around each step, on 300 nodes with that scenario's links, churn and overload in virtual time,
gave these medians for 85 names. Most clients had no list of the shard yet, and each name is resolved directly after its publication.

| Step, ms | Before | The read joins the write; later answers are awaited | Also no relay for the chunk |
|---|---|---|---|
| Fetch the list and read the name | 234 | 219 | 218 |
| Reserve, 2 rounds | 238 | 243 | 241 |
| Write the entry and read the highest number | 583 | 240 | 243 |
| Meanwhile, the chunk's receipts | 255 | 216 | 139 |
| The same, with its mark and records | 425 | 377 | 296 |
| Reads with a write-back | 114 of 340 | 0 of 255 | |
| **Publish; resolve** | **1,059; 339** | **858; 217** | **806; 211** |

The surprise was the write-back. A read ended at its first 11 answers, and one of those voters had often got the new entry late, after a lost packet. It now waits as long again for 11 that
have it, and compares each voter's age of the entry with the delay of that answer instead of the whole round's. The read of the highest number is the write's second round, as that of a reservation already was.
The simulator checks that a writer whose entry an update has missed sees the update's number, and the mutation `edition_after_write` fails it.

At seeds 2 and 3, publishing went from 1,197 and 1,098 ms to 945 and 846, and resolving from 363 and 330 to 213 and 215. On 1,000 nodes with a fifteenth of `peak`'s downloads, they went from
1,145 to 990 and from 381 to 290. So publishing still misses its goal of 0.8 s. What is left is 6 round trips, and one more for the list. In `put`, the first two overlap the upload.

| Further option | Why not |
|---|---|
| Reserve edition 1 beside the first read | It helps only a new name in `catalog add`, and each later edition would leave a useless statement |
| Send the entry or its chunk after the reservation's first round | With restored voters, an interrupted publication could then take effect after a later one |
| Write the chunk's mark beside its copies | The records take as long as the mark |
| One round for each write, if a restarted voter waits longer than a round lasts | Not built. It would save about 0.12 s, and delay every voter's start |

## The rate of a listing

The signature was 55 of an entry's 72 µs. A batch check by a random linear combination accepts other signatures than `crypto/ed25519`, so a reader and a voter could disagree. Instead, each page computes
a table of multiples for each key with 16 entries or more, and evaluates the same equation without doublings: 46 µs for each of 16 signatures, 29 for 100 and 26 for 2,000. The table does not outlive the page, so there is no cache to bound.

```sh
lumen devnet --nodes 5 --dir /dev/shm/d    # Stop it, fill it, and start it again.
go test ./internal/catalog -run FillDevnet -fill-devnet /dev/shm/d -fill-entries 5000000
time lumen catalog --network /dev/shm/d/network.toml | wc -l
```

On 8 cores, shared with the 5 nodes, 5 million entries of one key listed at 161,000, 141,000, 166,000 and 126,000 a second in at most 241 MB, against 92,000, 103,000 and 107,000 in 202 MB before. The machine's other cores were busy.

## Decisions

- **The chunk keeps its address,** although no reader looks it up any more, at 2¹⁸ hashes (about 20 ms) for each entry. A loss that takes a majority of the
  voters also takes replicas: in `TestEntriesSurviveTheLossOfAllVoters`, some of 50 entry chunks. With a plain chunk, the rebuild would
  not know which names those were, and would resolve them to an older edition. Their provider records show the address, so those names time out.
- **The nonce is not stored on the voters.** No signature covers it, so anyone could store an entry again with each valid nonce. `catalog check`
  repeats the search instead.
- **A rebuild runs on a voter, without an operator.** The first plan was a step of `network repair`, whose key could have signed the results. But
  lists are also replaced automatically, and names have to return then too. The price is that standings are unsigned, and only voters may supply them.
- **A standing for each entry, instead of a pinned head.** A later cutoff can void the head, and the name then needs the verdict on the entry before it.
- **Old marks count only in the import.** After a loss, any node's inventory can add any mark (F39), so a revoked key's last edition is then
  undecided. The root key decides it with a cutoff, also afterwards (F203).
- **Earlier programs are refused by the voters.** Forwarding their entries from upgraded nodes cannot be complete: 5 old holders and old tables acknowledge
  one alone, and its mark looks like any chunk's. Upgraded nodes keep advertising `CATALOG` and reject it as invalid, because a5fea08 counts a node
  without that type, or one that answers *unsupported*, as an empty table.
- **A cutoff's subject is the folded name** (F164), in an element of the same layout, so every release still counts it as a cutoff and passes it on.
  Times in entries were rejected for this earlier, since the thief chooses them.
- **The gateway shares listings, and caches none** (F525). A cache that follows the cursor would miss later revocations, and a front page costs one page of each shard.
- **Gaps of provider tables stay.** They were expected to go with the listings, but lookups need them to pass a table that was full.

## The import, against the release that wrote the data

a5fea08's own writer and resolver produced 2,000 random histories: publications with and without reservations, interrupted and duplicate ones, NFC and NFD,
revocations, cutoffs, injected entries, lost chunks and lost marks. `testdata/format1_names.json.gz` has 200 of them.

| Version of the import | Names with another result |
|---|---|
| Prefer the completed one of two equal editions; trust edition marks over lost chunks | Over 10 of the first 200, one with another CID |
| Follow the old rule for both | 29 of 2,000: one with another CID, where a cutoff attested an abandoned entry |
| Also look for lost chunks at the NFC and NFD addresses, and ignore abandoned entries of revoked keys | 16: a repeated import took its own ignored entries for missing ones |
| Final | 9, all of which timed out before and now give their highest edition. No name that resolved has another CID |

## Entries whose holders were offline (F552)

The import and the rebuild ran once. An entry whose 5 holders were all offline, about 1 in 3,000 at the archive's size, stayed a placeholder: its name
timed out, and listings exited 0 without it, also after the holders had returned.

| Design | Result |
|---|---|
| Repeat the whole rebuild | Not built. It reads every inventory again, and a provider record that has expired by then would make a lost edition look absent |
| Readers ignore a placeholder that an entry supersedes | Not built. A listing streams, so it has counted the placeholder before the entry arrives, and a filter can hide the entry |
| **Voters retry the chunks, and append the entry and then a retraction** | Chosen. The log stays grow-only, and has all the state of the retries |

- A name's placeholders now carry their chunks, since the chunk's own placeholder can lie in another shard. They are retracted together, so that one voter has compared all chunks.
- Nothing that a name resolves to is added above its placeholder, so the recovery needs no quorum against concurrent publications.
- A name without an entry still times out on a retracted placeholder. Its two reads could otherwise straddle the recovery, and return not-found.
- Marks can only keep a name timing out, because any publisher can have added some since the import. The price is that a revoked key's entry needs a cutoff.

`TestRecoveryResolvesOnlyToTheEditionOfACompleteImport` withholds 1 to 3 chunks of each of a5fea08's histories, and resolves the name after every appended statement.
On all 2,000, no answer differed from both the earlier one and that of a complete import. Of the 1,382 names that only the missing chunks blocked, 916 resolved again. The others keep timing out; those
histories are dense in twins, other spellings, revocations and chunks that never return. Removing any one of six rules of the recovery fails a test.
The test's first reference was wrong: it included offline chunks of publications that the marks show as unacknowledged, which get no placeholder and stay unlisted.

### The listing in between

Until the recovery, a listing exited 0 and only counted the chunk, and `catalog check` said nothing. Both now fail.

| How the failure ends if the holders never return (F507) | Result |
|---|---|
| An option of the listing | Not built. The default would fail forever |
| A timeout on the voters | Not built. It needs a shared clock, and the listing would then omit the entry by itself |
| An element of the revocation list | Not built. A mass loss could use up its 15,360 elements |
| **A takedown of the chunk** | Chosen. Voters leave its placeholder out of their pages, so an undo restores it. The name still times out |

A listing of one name did not even count the chunk, since its placeholder has another subject. It now reads that subject first. A cursor stops before a placeholder.

## Listings of a5fea08 through its own node (F551)

That release confirms a listing by a probe of the voters. Upgraded voters refused it only from clients, because its voters need the same probe during an upgrade.
They now refuse it from every caller once under 5 voters of that release remain, which precedes the import and so every new edition.
Refusing publications while under 5 of a name's closest nodes are upgraded was not built: it would stop names in every paused upgrade.

## What remains

- An entry that loses its voters, all replicas and all provider records leaves no trace.
- A voter cannot write to another shard, so the placeholder of a format 1 chunk outside the shard of its folded name is never retracted.
- A rebuild reads the inventories of all nodes over the whole key space, since an entry of format 1 can lie in another shard than its folded name.
  By calculation that is 4 GB for each shard at 5 million entries. It has run only on up to 32 nodes and about 50 entries.
- After two total losses, what the import knew about an abandoned entry of a writer without reservations is gone, and that entry can be the latest (F553).
  The overruling publication wrote only marks, so the chunks equal those of a history in which the entry was acknowledged. A voter cannot save its verdict as a chunk,
  having no publisher key, and an unsigned one would let anyone stop a name. Distrusting every imported head would stop all imported names after such a loss. A new publication ends the risk.

## Found by trial

- At 128 kbit/s, a timeout for each shard's page failed 9 of 16 shards, since they share the downlink. One timeout for the whole listing replaced the
  first design's adaptive window of pages. That still failed when all 16 first pages arrived together, so the bytes of a page now count as progress.
- A mutex around the wait for an upload stopped virtual time in every test. It is a channel now.
