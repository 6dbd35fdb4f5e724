# A hot root without its neighborhood

## Problem

`hot-key` had a p99 of 974 ms with real processes, against a goal of 700. Every reader with a wide table first needed a
rejection from one of three home nodes, and then two round trips to a cache: a new session carries only 3.3 KB in its
first. One read in six loses a packet, which adds another. Between the farthest regions a round trip takes 240 ms, so
the goal needs either no redirection or a near cache.

Two variants were far worse, and nobody had run them: diverse links, and signers that fail *before* the key gets hot.

## Changes

Virtual time, 300 nodes, 5,000 requests a second for 10 to 12 s, seed 1, one run a cell. Cells are p50 / p99 in ms after
the first 5 s. Other changes to the downloader landed between the rows. *Gateways* has 36 clients, full disks, and
4 signers that pause halfway.

| Each on top of the last | `hot-key` | Diverse | Gateways |
|---|---|---|---|
| Before | 232 / 728 | | |
| A wide reader also asks a path cache; nobody waits for a replica's probe | 124 / 723 | 160 / 2,427 | 160 / 743 |
| A root states one block, whatever else its stream lacks | 118 / 683 | | 109 / 687 |
| Three caches are probed unless one is known to be near; answers end the dial backoff | 117 / 619 | 103 / 484 | 108 / 547 |
| The same without the change to the backoff | | 107 / 1,007 | |
| Reads get a quarter of a flooded uplink; small copies go first; path probes repeat | 116 / 544 | | |

- **The path cache alone halved the median and left the tail.** We had expected it to be enough.
- **Stated bytes.** A client with many open fetches stated their sum, so no path cache counted its requests.
- **The backoff.** Four busy holders looked like a busy network. A reader then made one dial every 2 s, always to one of
  them, and never completed the handshake that would have ended it.

## Signers that fail first

With one signer left on a 5 Mbit/s uplink, all pulls timed out, and almost no request ended in the first 5 s. The holder
sent headers, but no body: handshakes and rejections had strict priority, and filled the uplink. The last row above fixes
that; its three changes were not measured apart. All path caches now have the chunk within 2 s.

| Survivor | 2,250 clients | 36 clients | p99 of the first 5 s |
|---|---|---|---|
| Reachable (seed 1) | 124 / 566 | 97 / 464 | 2.3 and 2.1 s |
| Behind NAT (seed 2, without churn) | 115 / 512 | 96 / 391 | 2.4 and 1.9 s |

With churn, that fifth signer of seed 2 answered nothing, and nobody got the chunk.

## Ten times the rate

Virtual time, 1,000 nodes, no other load, seed 1. A quarter of 50,000 requests a second on new sessions takes 12,500
clients, which we did not run. So there are two approximations:

| Run | p50 / p99 | Success |
|---|---|---|
| 50,000 a second for 7 s, 5% on new sessions | 112 / 616 | 99.99% |
| 5,000 a second, 25% on new sessions, and storage nodes with a tenth of their link rates | 207 / 1,744 | 99.97% |
| The same, ignoring a busy datagram if a call was answered since its dial | 201 / 751 | 100% |

Distant holders said Busy after a near cache had answered, and so delayed the reader's next fetch. In the last row the
key's neighbors still have a p99 of 4.4 s: every reader goes on probing the holders.

## Neighbors at full size

On 11 machines the key's neighbors had 2.2 to 5 times their usual p99. In `hot-key-defaults` (5.0), two things coincided:

- **Hosts were short of CPU.** Three were 80 to 85% busy throughout, and their packets' p99 lateness was 100 to 140 ms. On them,
  8.1% of the neighbors' lookups and 4.2% of running readers' other lookups took over 0.6 s. Elsewhere 4.1% and 0.3% did.
- **Slow uplinks were full of answers.** Three nodes of 5 and 10 Mbit/s got about 1,000 to 2,200 requests a second.

The hot key's traffic alone is not enough: in virtual time, on 600 nodes with no other load, the ratio is 0.95 at the same
5,000 requests a second. We could not separate the neighbors' own hosts from the load of `peak` and from [reordering](reordering.md).
Rejections that name 2 copies instead of 4 gained nothing there (0.97).

One lookup timed out after 30 s. Three of its signers were down, one was limited to 1 Mbit/s, and its reader was on the busiest
machine. We did not reproduce it. A possible cause: a CPU-bound reader counts a quarter of its wait, so among overloaded peers it
searches for a new route to a small chunk's holder only after 30 s.

## Cold lookups

`peak` on 200 nodes in virtual time, seed 1, about 4,000 lookups. The median is on the edge between readers that have a
holder in their own region and those that do not, so one more holder moves it.

| Probes for a root | Version 3 | New reader | Version 1 |
|---|---|---|---|
| Before: 3 | 48 / 227 | 110 / 481 | 96 / 388 |
| 3, and open probes to referrers no longer count against those to holders | 48 / 228 | 107 / 413 | 97 / 407 |
| **4 holders**, with that | 45 / 220 | 104 / 410 | 97 / 388 |
| Also 5 referrers at once | 45 / 203 | 99 / 394 | 86 / 285 |

The last row costs two more handshakes in each round, and its gain for version 3 can only be noise. Right after a fifth of
200 nodes pause, version 3 has 45 / 239 ms, against 49 / 455 for the first release.

## What failed

- **Bodies of up to 2 KiB as control traffic.** No gain that these runs resolve.
- **Five holders' probes and a path cache that is asked for no body.** The first rejection then caused a sixth handshake. On
  a host short of CPU, p99 rose from 1.8 to 2.3 s.
- **Tolerating five more busy datagrams after each answer.** As good for the hot key, but `overload` sent 42,000 initiations
  instead of 32,000.
