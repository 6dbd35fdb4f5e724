# Holders that are stalled, full or flooded

This entry fixes K21, and the holder's part of K23. All figures are in virtual time.

## A stalled disk or a long queue

A holder rejected a read after 400 ms on its disk, which is most of a fast download. A shorter timeout for everyone would make readers without another source ask again and again, and a
timeout that follows the disk's usual delay knows nothing of the reader. So the reader states a *max delay* when it has another source. The holder compares it with the
age of its oldest read in progress, which needs no timer and covers a stall and a long disk queue alike.

## A crowd that outlasts its timeout (K23)

120 readers of 10 kB need a last signer of 256 kbit/s for about 40 s. Timeouts, of 120:

| Each on top of the last | Timeouts |
|---|---|
| A wait list at the holder, which the reader ignores | 87 to 101 |
| A slow uplink's estimate rises only above what is acknowledged | 95 to 102 |
| The reader counts an advancing position as progress, and leaves the holder out of its searches | 16 to 55 |
| It counts the bytes of a first block, and the holder sends one packet to whoever has waited for 8 s | 0 to 1 in 15 runs, before the reader allowed for a lost position |

The last failures were readers that had been admitted in the 2 s before the holder noticed its slower uplink.

## A flood of dials (K21)

150 new callers a second dial a last signer of 256 kbit/s, and 20 readers need it. We had blamed the Busy datagrams that bypass the pacer, but they were a third of the link.
The estimate rose to five times the link: a queue of two packets shows no delay, and short flows report their losses seconds late or never.

| Option | Timeouts of 20 |
|---|---|
| Before | 16 to 19 |
| The estimate rises only above what is acknowledged | 8, 9 |
| With that, new callers are refused from a third of the usual delay on | 1 to 4 in 5 of 8 runs |
| With that, a repeated initiation behind a backlog closes its session | Worse: up to 13 |
| Instead, callers that dial again after Busy get a quarter of the uplink | 1 or 2 in 3 of 21 runs |
| And the smallest chunk is served first | 1 or 2 in 4 of 24 runs |
| And those callers' responses pass the backlog (chosen) | None in 30 runs |

A flood that repeats its dials competes for that quarter. The holder still needs 2 to 3 s to notice the fall, in which it sends 60 times what the link carries.
That is also why 50 readers of 64 KiB still send 3.8 bytes for each one delivered just after such a fall (K51).

## Why a crowd waits

`flash-crowd` on 110 to 160 nodes, 90% rented, with 200 readers a second for each chunk, which is the rate of the crowd of 2,000. One run each.

The sources offered 47 to 59 copies within 0.8 s, but those took 2 to 2.5 s where the link needs 0.35. Meanwhile their uplinks were 25 to 60% used.

| Change | Median end of a copy | Mean slowdown at 200 Mbit/s |
|---|---|---|
| None | 2.33 s | 4.56 |
| A copy's first window is that of five readers, not 6 blocks (chosen) | 2.02 s | 4.35 |
| With that, a copy is told only of the flows ahead of it | 1.97 s | 4.27 |
| With both, a copy's request waits 800 ms for 8 blocks | 2.16 s | 4.37 |
| With both, it waits 40 ms, and is repeated after 50 | 2.21 s | 4.45 |
| With both, an incomplete copy reports more flows | 1.88 s | 4.25 |

A lone copy now takes 0.53 s instead of 1.24. At 100 readers a second the copies ended 0.5 s sooner, and the readers gained nothing. So the missed goal is not met.
A copy asks other copies for blocks without knowing which they have, and a quarter of its requests are rejected. Stating the present blocks in answers is the next thing to try.

100 gigabit readers of 20 MB in 4 s had 3.46 / 11.2 and 3.46 / 8.7. The slowest waited 2 to 4 s for a few blocks of one chunk, without a budget for a hedge.
Hedging the last 1/32 of a download regardless gave 3.62 / 5.4, for 0.02 of the send ratio.

## Five times the load

The *overloaded* run of [read-tail.md](read-tail.md) has 1.30 / 1.55, and had 1.33 / 1.61 at 8cc5136, in one run each. Reachable uplinks of 10 Mbit/s and more are 81 to 90% used in both, so the holders' order has little left to gain.
What is idle are the uplinks behind NAT, at 15 to 83%. The full `peak-heavy-5x` was not run.

## Small hot chunks

`hot-key-departures` at half its size sends 1.73 bytes for each one delivered. Of 373 MB beyond the 511 delivered, initiations are 136, at 1.7 for each read of 8 KiB, and packet headers about 90.
`overload` at seed 901 sent 1.55 on a saturated host: of 236 MB, 44 were initiations, 43 retransmissions, and 63 relayed, duplicate or canceled data. Neither was changed.
Initiations without padding, for requests with short answers, would save about 0.1 and 0.06, and need a capability that is known before the handshake.
