# Scheduling by predicted finishing time

## The problems

1. One type, `fetch`, held the search for holders, the timeout and the scheduling, in 94 methods.
2. Every block sorted and scanned all streams. A gateway with 2,000 clients spent most of its CPU there (F520), and hashing ran under the same lock.
3. With readers of 1,000 Mbit/s, the slowest downloads were small files that waited for one chunk.
4. A window of 4 MiB limited one holder to 0.67 Gbit/s at 50 ms.

## Structure and cost

The `locator` now sees a transfer through one snapshot and a small interface, and `progressClock` alone decides what counts toward a timeout. That changed no behavior:
the model's tests passed unchanged, and 94 gigabit downloads had a slowdown of 1.34 / 2.76 at p50 / p99, against 1.38 / 2.94 in earlier runs of a5fea08. Scheduling itself
is still methods of `fetch`; only its queue, its forecast's arithmetic and the assembly can be driven alone.

A stream that cannot send a request is parked until one of its own events, its next tick, or its turn at a full path. A tick visits 256 fetches or a tenth of the streams.
`BenchmarkStreams`, one run on a busy machine, in µs a block with the model and the hashing:

| Streams | 1 | 100 | 2,000 |
|---|---|---|---|
| Scan and sort | 39 | 28 | 183 |
| Ready queues | 33 | 21 | 47 |

The last case also has a fetch and its lookup for every 8 blocks. A block is reserved under the lock, hashed and copied outside it, and then committed.

## Why the slowest were slow

We logged every request of the slowest downloads.

| Cause | Remedy |
|---|---|
| The first holder to answer got one and a half windows, although it had 4 Mbit/s or was 230 ms away, and the others answered 20 ms later | A source gets what it can deliver until all sources end together. Open probes count with 75% of their likely rate |
| A disk stalled, or an uplink fell while its report was stale. The ranges were hedged after 500 ms | A range lags after 60 ms. Holders reject a range that would wait (`MaxDelayMs`) |
| The last block came from a holder of 1 Mbit/s | A source that is 16 times slower than another must end 400 ms earlier |
| Hedges of ranges that were on time had spent the budget before a real straggler appeared | Only what would end the download is hedged, and only if that takes few bytes. The last 3% need no budget |
| The block hashes came with one stalled range | Two sources are asked |

## Measurements

All are in virtual time, with trivial ciphers and block checks, on `peak-gigabit` with 300 nodes, 4 downloads a second and files of 20 to 50 MB. That is harder than the
scenario itself, whose large files yield to small ones. A run has about 150 downloads, and repeats within 0.015 of its mean. Other changes landed between the groups of rows.

| Build | Mean; p90; p99 | Send ratio |
|---|---|---|
| The downlink's capacity given to the reader, 5 downloads a second, seed 1 | 1.35; 1.66; 2.39 | 1.27 |
| With repair rows, and ranges limited by the forecast | 1.20; 1.48; 1.79 | 1.23 |
| The capacity given, 4 a second: hedges only for stragglers | 1.22; 1.58; 1.82 | 1.17 |
| With open probes in the forecast, and hedges of slow sources that are on time | 1.15; 1.45; 1.66 | 1.17 |
| The real ramp-up and repair rows, seeds 1 and 2: the old scheduler | 1.22; 1.52; 1.88 | 1.25, 1.30 |
| The new one, before distant probes and the second request for hashes | 1.22; 1.54; 1.94 | 1.18, 1.21 |

So with the real estimator the first version gained only in the send ratio, and repair rows explain most of the first step. The later rules took seed 2 from 1.235 to 1.178, together with
changes to lookups and loss recovery. A shortened `peak-heavy-5x` (the *loaded* run of [read-tail](read-tail.md)) had a mean of 1.184 before and 1.171 after.

Single runs could not rank the remaining options. We ran 174 simulations of 200 nodes, with 13,000 downloads, turned each option on in a random half, and fitted their effects:

| Option | Mean (±0.002) | Slowest tenth (±0.010) | Send ratio (±0.002) | |
|---|---|---|---|---|
| Hedge a lagging range, instead of canceling and reassigning it | -0.012 | -0.014 | +0.009 | Chosen. 25edf665 has the cancellation |
| Ranges of 32 blocks instead of 64 | -0.011 | -0.012 | +0.003 | Chosen for the end of a stream |
| No budget for the last 3% | -0.005 | -0.006 | +0.001 | Chosen |
| The chunk whose sources need longest goes first | +0.011 | +0.023 | -0.001 | |
| The most distant source goes first | +0.010 | +0.026 | +0.005 | |
| Repair rows for near holders 250 ms earlier | +0.003 | +0.025 | +0.029 | |
| A quarter of a round trip for retransmissions, instead of one | -0.001 | +0.022 | +0.017 | |
| A path's rate is not divided among the chunks that share it | +0.002 | +0.010 | -0.002 | |
| A lag after 35 ms | +0.002 | +0.003 | +0.002 | |
| Hedge a missing end from an equally distant holder | -0.002 | +0.004 | +0.011 | |
| Hedge from 1.5 times the rate, instead of 3 | 0.000 | -0.011 | +0.013 | |
| Hedge from a third of the stream's remaining time, instead of three quarters | -0.002 | -0.008 | +0.020 | |
| Relays must end 400 ms earlier | +0.002 | -0.002 | +0.002 | |
| No `MaxDelayMs` | -0.002 | -0.002 | +0.003 | |

Pooled over all options, the runs had 1.14 / 1.51 / 1.95 at p50 / p90 / p99. More duplicates buy nothing: **the goal of 1.5 at p99 is missed.** What remains is a chunk whose
live holders are all over 200 ms away, or all stalled. It needs a round trip each for the handshake, the data and often a retransmission.

## Parity as a source

Such a chunk could come from parity. We reported a chunk as late once it would end a round trip after the others, and fetched its parity at once. That happened in 167 of 174 downloads, and
the reconstruction won in 7. Readers without a table of the whole network, which were over half, needed about 500 ms to find the parity list, and the others still needed a lookup of the parity chunk.
The send ratio rose by 0.035 to 0.05, and the mean moved by -0.027 in one pair of runs and +0.004 in the next. So the old, later signal stays, and only the early fetch of the parity was kept.
Parity can compete only if its holders arrive with the manifest, and the scheduler assigns its blocks like any others.

After a fifth of 300 nodes crashed, the slowest downloads did wait for parity. Their readers spent 2 to 4 s on the lookup for its list, which awaited the crashed nodes. They now ask the nodes
that have answered after 500 ms. One run of 60 downloads went from 1.49 / 4.19 to 1.43 / 2.92, so the goal of 2 at p99 is still missed. The rest have several late chunks, whose live holders are home nodes.

## Long, fast paths

A holder's window is now up to 16 MiB, and a long download adds sources while their windows are full and the downlink is not. For 1 GB from 5 nodes at 10 Gbit/s, 50 ms and 3% loss, in virtual time,
`get` took 1.23 s with 128 MiB of open chunks, and 1.13 s with a window of ten round trips. Real processes on 4 cores reached 2.6 to 3.4 Gbit/s with either, in two runs each, and the larger window cost more
CPU. It therefore follows five round trips. Repair rows took 30% of such a reader's CPU, so the middle of a long stream asks for none.
