# Hot keys

## The problem

Two loads look alike and are not. Thousands of requests a second for one small chunk exhaust the
holders' uplinks with handshakes and replies, and fill the owners' tables with announcements. Hundreds
of readers of one large file exhaust them with payload, and a copy then takes seconds to make.

Without spreading, 5,000 requests a second collapse within 3 s: under 10 a second are served, while retries
grow to 340,000 a second. That run was stopped 7 s into the stream, because its open fetches took 11 GB.
On 100 nodes, 2,000 a second collapsed too, and 1,000 did not (p99 858 ms).

## The choice

All three mechanisms feed cache records that lookups return. docs/protocol.md has the rules.

- A congested holder **offers** copies to the always-on nodes closest to the key, as many as its callers
  need. They pull the chunk ahead of all readers, and serve each block as it arrives.
- A starved reader **requests** a copy from the closest of those nodes. This works when the holders run
  old builds.
- **Readers** serve the hot chunks that they have verified.

Unless stated, the figures are single runs in virtual time, with cryptography stubbed out. Other parts of the
node changed between rows, and two runs of one seed differ by about 0.1 in p99 and 0.015 in send ratio.

## Large chunks

`flash-crowd` on 300 nodes of which 180 are always-on; the full scenario has 200 of those.

| Change | Seeds | p99 slowdown | Send ratio |
|---|---|---|---|
| The first design: push the whole chunk to a random node | 1, 2 | 3.27, 3.61 | 1.32, 1.36 |
| Receivers forward a push at once, in a binomial tree; readers vote on which chunk gets copies | 1, 2, 3 | 3.31, 3.46, 3.36 | 1.35, 1.38, 1.42 |
| Instead: offers to the closest nodes, one for every 6 callers; pulls; partial copies are served | 2, 3 | 2.20, 2.36 | 1.27, 1.30 |
| Holders defer readers that have other chunks to fetch (made for `peak`); pulls are ordered | 3 | 2.45 | 1.32 |
| Beyond 8 copies, one for every 12 callers | 3 | 2.60 | 1.29 |
| Congestion counts from 70 ms under a crowd; a cache of a hot chunk defers nobody | 1, 3 | 2.40, 2.58 | 1.25, 1.28 |
| Copies grow until each has 44 callers, up to 15 (chosen) | 1, 3 | 1.95, 2.42 | 1.25, 1.29 |

The third row, on the full 1,000 nodes and seed 2, gave p50 1.38, p99 2.03 and 1.27.

In the first design the slowest readers all waited for the same one or two chunks. A push from a saturated
uplink took 1-2 s and not the expected 0.4, so copies grew about 2.5 times a second from whatever each chunk
began with. Chunks with several fast new holders had taken nearly every idle node before the others started.

A count that follows the callers is the same for every chunk, and a fixed order makes the holders' decisions
add up to that count and not to five times as much. Serving partial copies lets all of them be made at once.
The three came together and were not measured apart.

What remains of the send ratio: 7% copies, 2.3% hedges, and 6-7.5% retransmissions where the links lose 3%. A
new cache that meets 60 new sessions overestimates its uplink, at times twofold, for 2-3 s.

### Each mechanism by itself

The chosen design, on seeds 2 and 3. A run ends 25 s after the last arrival.

| Mechanisms | Finished, of 300 | p99 slowdown | Send ratio |
|---|---|---|---|
| Reader caching alone | 47, 0 | | 2.24, 4.75 |
| Offered copies alone | 300, 0 | 2.50, none | 1.27, 1.40 |
| Offered and requested copies | 300, 300 | 2.34, 2.41 | 1.26, 1.29 |
| All three | 300, 300 | 2.31, 2.37 | 1.28, 1.30 |

In seed 3 one chunk gets its first copy only on request. Reader caching adds nothing measurable here, since
only an eighth of the readers can serve, on home uplinks and late. It stays for networks without always-on nodes.

### Slow holders

Four readers of a chunk whose five holders run version 1 at 1 Mbit/s; one copy needs at least 7 s.

| Change | The pull took |
|---|---|
| One puller for all readers, which serves blocks as they arrive; holders redirect only if they list it | 14-20 s |
| The holders reject everybody else in favor of that pull | 9-10 s |

### Cost to `peak`

300 nodes, 3 downloads a second from a 1 GB catalog, no uploads; about 130 downloads a run.

| Seeds 2 and 3 | p99 slowdown | Send ratio |
|---|---|---|
| No copies | 1.15, 1.15 | 1.138, 1.093 |
| All three mechanisms | 1.13, 1.15 | 1.147, 1.099 |

## A crowd of 2,000

On 20,000 nodes its p99 was 5.3, and throughput grew by only 4 Gbit/s each second. We first blamed the rate at which copies
are made. The larger faults were that late copies got no readers, and that readers left idle sources unused.

### The roofline

200 readers a second need 6.7 Gbit/s of each 4 MiB chunk. A rented node gives about 88 Mbit/s, so that is 76 copies of each, and
0.04 of send ratio. One copy takes 0.37 s of an uplink, and a hop about 0.15 s. A pipelined tree of fan-out 3 thus makes
80 copies in 3 × 0.37 + 4 × 0.15 = 1.7 s, after about 0.5 s to detect the crowd. The first readers would have a slowdown of about 1.6.

### Where the time went

We logged every range, rejection, offer and pull, and the state of some readers. The networks are under
[Commands](#commands-of-the-variants); all figures are single runs in virtual time. In the *long* crowd:

| Second | 1 | 2 | 3 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|---|
| Before: copies begun, of all five chunks | 95 | 132 | 162 | 219 | 346 | 457 | 508 |
| Before: nodes that sent over 70 Mbit/s | 62 | 75 | 105 | 126 | 165 | 199 | 204 |
| Before: Gbit/s to readers | 6.4 | 8.6 | 11.0 | 12.6 | 17.0 | 23.7 | 28.1 |
| After: copies begun | 274 | 387 | 461 | 521 | 637 | 677 | 708 |
| After: nodes that sent over 70 Mbit/s | 93 | 174 | 261 | 331 | 417 | 320 | 180 |
| After: Gbit/s to readers | 7.1 | 14.8 | 25.1 | 32.9 | 39.4 | 38.1 | 29.7 |

1. **Late copies were unknown.** Every cache inherits the records of the first 16, but only its parent and six owners list a later
   one. The first had 400-500 ms of backlog while those made after second 3 sent under 11 Mbit/s.
2. **Copies did not double.** An offer to a node that already had the chunk postponed the extra copy, and readers' votes gated it.
3. **The crowd moved as one.** Each reader gave its budget to the chunks with the slowest sources, so all asked for the same two or
   three. Those got 150 copies each, while the caches of the others idled; then the crowd turned to the others.
4. **Queued requests used up the budget.** It assumes that a request takes one round trip, so one that waits 300 ms at a near cache
   costs several times its rate. Readers with 15 sources for each chunk received 15 Mbit/s.
5. **The first readers stayed with the first copies.** With 8 sources they sought no others, and got 10 Mbit/s while later readers got 40.

### Options

docs/protocol.md has the chosen rules: splits, spare rates, and readers in a crowd. A row builds on the one that it names. A split
with gain *g* makes *g* × (callers / 44 − 1) copies a second, less a discount for each 100 Mbit/s of reported spare rate. Each cell is
p99 slowdown / send ratio. Runs of one design differ by about 0.15 and 0.015.

| | Change | Burst | Small, seed 2 | Long |
|---|---|---|---|---|
| 0 | Before | 3.72 / 1.36 | 2.35 / 1.26 | 5.84 / 1.33 |
| 1 | Spare rates, and splits with gain 1 from 150 ms of backlog (on a network with 420 candidates, where row 0 has 3.63 / 1.32) | 2.88 / 1.36 | | |
| 2 | 1, splits from 70 ms; readers prefer the caches named last; a parent names its child at once | 2.62 / 1.39 | | |
| 3 | 2, caches reject from 100 ms if they know of spare uplink | 2.73 / 1.42 | | |
| 4 | 2, from 150 ms, discount 0.1 | 2.86 / 1.40 | 2.54 / 1.28 | |
| 5 | 4, discount 0.5 | 2.94 / 1.38 | 2.46 / 1.26 | |
| 6 | 4, discount 1.5 | 3.08 / 1.35 | | |
| 7 | 4, discount 0.25, reports to 8 caches with weight 100 | 2.88 / 1.38 | | |
| 8 | 4, from 70 ms; a congested cache states 64 KiB / backlog as its spare rate, and readers adopt it | 3.07 / 1.49 | 2.68 / 1.31 | |
| 9 | 8, with 128 KiB; or readers ignore such a cache's RTT; or do not count it as a source | | 2.63 / 1.32; 2.51 / 1.30; 2.51 / 1.31 | |
| 10 | 4, discount 0.25; chunks advance together; readers ignore a congested cache's RTT | 2.63 / 1.34 | 2.23 / 1.27 | |
| 11 | 10, with the rates of 8, and the budget charges at most 1.5 times a source's rate | 2.47 / 1.40 | 2.25 / 1.27 | |
| 12 | 10, with the rates of 8, and prompt sources first | 2.95 / 1.35 | 2.24 / 1.26 | |
| 13 | 10, with that budget and prompt sources first | 2.58 / 1.34 | 1.86 / 1.24 | 3.16 / 1.26 |
| 14 | 13, charging at most the rate itself; 50 callers, discount 0.5 | 2.64 / 1.35 | | |
| 15 | 13, 4 sources a chunk and not 8; 30 callers | 2.53 / 1.37 | 1.94 / 1.25 | |
| 16 | 13, with the rejections of 3; splits from 70 ms, discount 1 | 2.61 / 1.33 | | |
| 17 | 13, gain 3, discount 0.3; all RTTs count; the readers' rules apply only to crowded streams | 2.32 / 1.38 | 2.08 / 1.27 | |
| 18 | 17, with the changes of 16 | 2.22 / 1.38 | 1.92 / 1.26 | 2.29 / 1.25 |
| 19 | 18, readers try another cache every 500 ms | | 1.93 / 1.26 | 2.18 / 1.25 |
| 20 | 19 without periodic reports of spare rate | 2.14 / 1.40 | | |
| 21 | 19 without the preference for the caches named last (chosen) | 2.23 / 1.38 | 1.87 / 1.26 | 2.42 / 1.26 |
| 22 | 21 without periodic reports | | 1.95 / 1.27 | |

- The long crowd's network has only 720 candidates, which might hide an excess of copies. With 1,340 (*wide*, seed 2), row 19 made 917
  copies and had p50 1.11, p99 1.88 and 1.27. Gain 2 made 908, and had 2.11 and 1.28: slower copies meet a larger backlog.
- Row 21 is simpler than row 19 and equal in the two shorter crowds. Its one long run is 0.24 worse, which may not be noise, and it has no
  wide run. The rows marked "After" in the first table are of row 19.
- Periodic reports save copies, not time, since a parent names its own child. Without them (row 22) the small crowd made 121 and 129 copies
  on seeds 1 and 2, against 106 and 113. The wide one had made 1,152 when we stopped it after 10 s.
- **The cost** is in the burst, which ends when its copies are ready. They take 0.18 of its send ratio, and 0.08 to 0.10 of the long crowd's.
- Honest rates (row 8) were the wrong guess. They made readers concentrate even more on the congested chunks.
- Retransmissions are still 5 to 7%. A cache with 150 to 250 sessions estimates its 100 Mbit/s uplink at anything from 50 to 300.
- Not built: a coordinator that counts the crowd, since one false count would cause a hundred copies; copies on home nodes, whose caches
  are smaller than a chunk in these scenarios; readers that serve partial chunks, since the 18% that can serve have uplinks for a fifth of the demand.

`flash-crowd` with real processes, alternately, on a host that was 67 to 86% busy, partly with other work:

| Seeds 1, 2, 3 | Before | Row 21 |
|---|---|---|
| p50 slowdown | 1.59, 1.44, 1.55 | 1.15, 1.12, 1.23 |
| p99 slowdown | 2.38, 2.12, 2.39 | 1.73, 1.64, 1.79 |
| Send ratio | 1.27, 1.24, 1.28 | 1.24, 1.24, 1.25 |

Before and with row 19:

| Run | Figure | Before | After |
|---|---|---|---|
| `flash-crowd`, real processes, seeds 1, 2, 3 | p99 slowdown | 2.20, 3.07, 2.49 | 2.47, 1.72, 1.88 |
| | Send ratio | 1.23, 1.26, 1.27 | 1.20, 1.24, 1.22 |
| `hot-key`, real processes, seed 1 | p99; neighbors' ratio | 1,222 ms; 3.80 | 635 ms; 2.07 |
| Light `hot-key` with a 200 MB catalog, virtual, seeds 1, 4 | p99 | 471, 486 ms | 457, 489 ms |
| | Neighbors' ratio | 0.81, 1.40 | 0.86, 1.23 |
| `peak`, virtual, 600 nodes, no uploads, 587 downloads | p99 slowdown; send ratio | 1.18; 1.105 | 1.19; 1.105 |

Other work kept the host 76 to 92% busy during these runs of real processes, so they show only that nothing broke. Small chunks
follow the same rules as before.

### Faster extra copies alone

This was the first attempt: faster copies from nodes with 44 callers or more. The large crowd is 800 readers
in 4 s on 800 nodes, 65% of them rented, in virtual time; the small one is `flash-crowd` with real processes.

| Interval | Large: mean of the slowest 5%, seeds 1, 2 | Its send ratio | Small: p99, seeds 1, 2, 3 | Its send ratio |
|---|---|---|---|---|
| 1 s (kept) | 3.82, 4.06 | 1.32, 1.32 | 2.08, 2.13, 2.53 | 1.24, 1.26, 1.28 |
| 300 ms | 3.38 | 1.33 | | |
| 120 ms | 3.32, 3.10 | 1.38, 1.35 | | |
| 500 ms, whatever the backlog | 3.33 | 1.36 | | |
| 150 ms, whatever the backlog | 2.94 | 1.38 | 2.23, 1.91, 2.40 | 1.30, 1.29, 1.34 |
| The same, only from 15 copies on (c6ad166) | 3.11, 3.11 | 1.39, 1.39 | 2.34, 2.09, 2.60 | 1.32, 1.33, 1.36 |

The last two gain a fifth, which would not bring 5.3 to 3, and they cost the small crowd its goal of 1.3. Copies made late are
probably wasted, since the crowd ends before they pay. The second row may be nearly free, but has only this one run.

## Small chunks

`hot-key` on 200 nodes without background load, for 12 s. Seed 4 was the worst of four.

| Design | p99 after 5 s | p99 in the first 5 s | Neighbors' p99, over their usual |
|---|---|---|---|
| The first | 605 ms | 3.3 s | 1.65 |
| Offers to the closest nodes; readers request a copy after 3 rejections | 381 ms | 1.0 s | 0.83 |
| Chosen, with the changes below and 2.5 times the background lookups | 475 ms | 1.7 s | 1.31 |

Whether the last row lost to those changes or to its background was not separated.

### Raising the rate

15,000 requests a second on 200 nodes gave p99 283 ms with the second design. At 50,000 it collapsed: open
fetches piled up, and their retries and hedges were most of the traffic. The rows below have 250 nodes, 175 of
them always-on, and 1,500 clients with 1% new sessions, because 25% would take 12,500 clients.

| Change | Served per second, about 5 s after the start |
|---|---|
| At most 16 waiting fetches of one key in a reader; hedges allow 80 ms for the queue | 29,000, flat |
| Extra copies from 30 ms of backlog, since the crowd is rejected before 150 ms can form | 31,000: 75 copies, but readers stayed with the first 24 |
| Readers leave a cache whose answers queue | 32,000, and 64,000 two seconds later |
| Up to 42 copies at once | 60,000, and 71,000 at the peak |

In the last run all 800,000 requests succeeded. The backlog of the first 3 s took until second 9 to drain, so
p99 after the first 5 s is 1.9 s and misses the goal of 1 s; p50 is 83 ms, and the neighbors' ratio 1.08. No higher
rate was run.

## Departures

| Scenario | Result |
|---|---|
| `flash-crowd-exit`, 300 nodes | p99 2.18; the later readers 1.17 |
| `hot-key-departures` | No failure. p99 376 ms while all five signers crash; new readers 420 ms after that, and 359 ms after the first readers' exit |
| `hot-key-moving` | No failure. p99 443 ms for three keys at once, and 445 ms after the move |
| 60 readers on 100 nodes, then 190 s without any | 100 MB of copies and 300 records at the peak, and none at the end |

Readers that used other readers as caches had p99 1.4 s when those all left at once, because they tried the
departed ones in turn. They now prefer always-on caches after one silence.

## Wrong guesses

- **That forwarding a push at once would speed up growth.** The time was in the push itself.
- **That readers know which chunk needs copies.** As the only trigger, their votes were negative for chunks
  whose holders rejected half of all requests. They now gate only the copies beyond the shared count.
- **That pulls can read from each other freely.** They preferred each other's fast uplinks to the slow holders,
  and all timed out with the same blocks missing. A small test found it, and no scenario had.
- **That a cache sees the whole crowd.** With over 8 copies it does not, and growth paused for 3-5 s.

Three ideas were not built, because the profile showed nothing to gain: a hot manifest that marks its chunks
(in `flash-crowd` its p99 is 0.4 s, and it is not hot), asking the holders of one chunk for the others (a cache
takes one chunk of a file on purpose), and batched announcements (about 100 a second in all).

## The first design

Measured in real time. A holder pushed whole chunks to random nodes.

### `hot-key`

5,000 requests a second for 20-30 s, with light background load; one run each.

| Change | Result |
|---|---|
| Pushed copies and cache records | 1% succeeded |
| Concurrent fetches of one key share a lookup, and back off after a rejection | 100%, p99 11 s |
| Several pushes at once | No change: there were enough copies, but the way to them led through the 20 closest |
| A crowded node rejects with a short list of holders, not with 20 contacts | p50 103 ms, p99 530 ms; 2.3 s in the first 5 s; neighbors 415 against 419 ms |

The last row also moved from six machines to twelve, so its gain is not the change's alone.

### `flash-crowd`

One run each, on six 8-core machines.

| Change | p99 slowdown | Send ratio |
|---|---|---|
| One push at a time | 12.4 | 1.39 |
| Parallel pushes under a crowd | 4.03 | 1.63 |
| A node takes one large copy in 8 s | 4.50 | 1.40 |

Parallel pushes thrashed: nodes took copies of every chunk, and were overloaded before they served one.

### Each mechanism by itself

`flash-crowd`, seed 1, at 70a49b8, on fifteen 4-core machines that were 57-69% busy. The run ends 24 s
after its measured interval.

| Mechanisms | Downloads finished | Share of the bytes delivered | Send ratio |
|---|---|---|---|
| None (`DisableSpreading`) | 0 of 300 | 5% | 18.6 |
| Reader caching alone | 0 | 18% | 5.36 |
| Pushed copies alone | 0 | 79% | 1.72 |
| Both, and pulls | 300, p99 5.04 | 100% | 1.47 |

Readers cannot serve a chunk until they have all of it, and a crowd that shares five uplinks evenly
finishes none. Pushes create the first copies. With pushes alone no reader finished, although 79% of
the bytes arrived; that fits one chunk whose holders cannot push, but was not traced. Reader caching
with pushes and without pulls was not run.

## Commands of the variants

Each is `lumen-lab run scenarios/NAME.toml --virtual`, with `--set` before each of these settings.

| Run | Settings |
|---|---|
| Small `flash-crowd` | `nodes.count=300 nodes.rented_share=0.6 nodes.nat_share=0.1 nodes.rented.quota=100GB timing.warm_up=3s crowds.0.at=3s timing.max_drain=25s` |
| Small crowd, in "A crowd of 2,000" | `nodes.count=330 nodes.rented_share=0.6 nodes.nat_share=0.1 nodes.rented.quota=100GB timing.warm_up=1s crowds.0.at=1s timing.max_drain=25s`; 3 s and not 1 s up to row 9 |
| Long crowd, seed 1 | That, and `nodes.count=900 nodes.rented_share=0.9 nodes.nat_share=0.05 nodes.versions=[0.1,0.1,0.8] crowds.0.count=2000`; 7 to 10 minutes |
| Burst, seed 1 | Long, and `crowds.0.count=800 crowds.0.window=4s`; 4 minutes |
| Wide, seed 2 | Long, and `nodes.count=1500 nodes.rented_share=0.95 nodes.nat_share=0.03 nodes.versions=[0.03,0.03,0.94]` |
| `flash-crowd-exit`, seed 2 | Small `flash-crowd`, and `crowds.1.at=20s` |
| Caches shrink, seed 2 | Small `flash-crowd`, and `nodes.count=100 crowds.0.count=60 timing.measure=200s` |
| Light `hot-key`, and `hot-key-control`, seed 4 | `nodes.count=200 downloads.rate=0 uploads.uploader_count=0 lookups.rate=0 timing.warm_up=2s streams.0.at=12s streams.0.duration=12s timing.measure=22s timing.cool_down=0s focus.lookup_rate=60`. We stopped the control after 7 s, at 11 GB of memory. |
| 15,000 requests a second | Light, and `streams.0.rate=15000 streams.0.identity_count=300 streams.0.new_session_share=0.02 streams.0.at=4s streams.0.duration=8s timing.measure=10s` |
| 50,000 requests a second | Light, and `nodes.count=250 nodes.rented_share=0.7 nodes.nat_share=0.05 streams.0.rate=50000 streams.0.new_session_share=0.01 streams.0.at=6s streams.0.duration=16s timing.measure=20s timing.max_drain=10s` |
| `hot-key-departures`, seed 4; `hot-key-moving`, seed 2 | None |
