# Voters store the catalog as logs of signed statements

## Problem

Names lived in anonymous marks, and a listing's completeness was inferred from provider tables. Listings could omit entries and succeed (K15, F261, F263), any publisher
could block another's name (K33), and a name cost 26 marks. The voters had to store the entries themselves. That needs three things which marks did not:
copying 240 MB a shard without repeating it, a cursor without clocks, and reads that never go back.

Times are virtual, on emulated links. CPU times are from a heavily shared machine. `go doc ./internal/voter` has the commands.

## Copies and cursors

Only the last option was built. The figures of the others are estimates.

| Design | Why not |
|---|---|
| Digests of 256 buckets, as for marks | A bucket has 1,220 entries at 5 million, so 100 new entries cost 100,000 old ones, and a cursor cannot tell which are new |
| An offset in each voter's log | A new or restored voter has no offset, and sends everything |
| A logical time agreed in the write | A third round, and a restored disk turns the clock back |
| **Order-independent digests of log prefixes** | One mechanism serves copies, listings and cursors. A matching digest is true whoever sends it, so it needs no identity and no clock |

The price is that a listing has no order by key, and that logs must pass through equal sets now and then.

| Measurement | Result |
|---|---|
| Listing of 5 million entries of 350 bytes, 5 voters, 1 Gbit/s, 1 ms | 14.9 s, 337,000 a second, without the reader's signature checks. 1.84 GB received for 1.75. At most 60 MB of added heap |
| The next 100 entries, from the cursors of 3.7 kB | 30 ms, 52 kB |
| One shard's log at 5 million names, each with a reservation | 39 MB of heap, 239 MB of disk, 2 s to start |

**A wrong guess: that a cursor needs only the prefixes of one log.** With 5 writes a second in one shard, a follower got each of 1,000 entries once. With 50, some write
is always in flight, each log has an order of its own, and no prefix matches:

| Change | Entries delivered for 1,000 |
|---|---|
| The cursor has the latest page's prefixes, and longer ends | 6,648, with one seed |
| The listing also sends its first cursor until it ends | 3,885, with one seed |
| The cursor keeps the end of each voter's log, until that voter's next page | 1,250 with that seed, which was luck: 1,632 to 2,078 with 7 others |
| With that, each log is read only up to its end at the first round | 1,572 to 3,148, 8 seeds |
| Instead, the first round waits as long again, and takes the quorum that matches the cursor best | 1,073 to 1,318 |
| **Both** | 1,040 to 1,239 |

Most repeats came from voters that had not been in the previous quorum, and so sent the previous interval again.

A digest is a sum of 512 bits, because publishers choose the elements. A generalized birthday attack needs about 2²² hashes against a sum of 128 bits.
The index is in memory and only the bytes are on disk, so the protocol still runs without I/O, and the simulator runs the real log.

## Reads that never go back

A reader writes an entry back unless it knows that a quorum has it. It must know that in one round.

| Rule | Verdict |
|---|---|
| A quorum of answers has the entry | Unsafe. One voter answers, is restored, and catches up before the others get the entry. `restoration_during_read` shows it |
| A quorum and 4 more have it | With 9 of 20 down, every read takes 3 rounds |
| **A quorum has had it on disk for longer than the round has lasted** | One round, except directly after a publication. It compares two durations, and no clocks |

That rule stopped names in networks of 5 to 8 nodes with 4 down, which the marks had survived: the rest are a read quorum, but no write quorum. Returning the entry anyway lets the two sides of a
partition alternate between editions. Commits fix it with a third round of the write. Longer lists skip them, since they would add half to the number of statements.

A write-back of a revoked key's entry is refused by the voters that lack it. Waiting for the next probe to spread it took 12 s with 4 voters down. Now the request makes a holder spread it at once.

Reservations need no state besides the set: write, then read for a conflict. The read is the write's second round, so it costs nothing.

## A popular name

20 voters, round trips of 20 to 250 ms, 3% loss, and 200 readers that share no resolutions. The other names are in the same shard. Publishing is the reservation and the write.

| Voters' links | Popular name | Others resolve in, p50 | Others publish in, p50 |
|---|---|---|---|
| 100 Mbit/s | None | 119 ms; 423 ms for a new client | 568 ms |
| 100 Mbit/s | 5,000 a second, p50 120 ms | 122 ms | 567 ms |
| 10 Mbit/s | 2,500 a second, which fills them | 1.3 s | 3.4 s |
| The same, with its answers in a lower class | | 0.95 s | 3.0 s |

The lower class failed, and is deleted: an answer is one packet, and the transport sends every first packet with priority. A refusal is a packet too. Omitting the entry from most
answers would allow an estimated three times the rate, and is not built: only a majority has to keep up, and voters are chosen among always-on nodes.

## The earlier release

An a5fea08 query for a name's mark looks like one for a chunk's, and so does the mark of its entry. Upgraded voters therefore deny nothing to it, and reject its marks.
Its name quorum (10 of 20) and the new one (11) cannot exist together. But 5 old voters still accept the mark of an entry, so the import waits for 16 upgraded ones.
Forwarding late entries instead would have kept old uploads working, and guaranteed nothing where only old nodes take part.

The rebuild runs on a voter and not in `network repair`, so an upgrade needs no command, and the repair carries no statements.

## Model

The simulator of marks gained publishers, readers, a follower, partial writes, a revocation, restored logs and voters without statements. Each of 16 mutations makes a random or scripted run fail.
400 random seeds missed two of them, reading before the rebuild and inheriting after a loss, so those have a script. So do the two
restorations that break a roster without a second round: one during a write, and one of voters that were already replaced.
