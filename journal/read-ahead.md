# Read-ahead by each reader's rate

Fixes F522 and F523.

## Problem

Streams had equal shares of the memory, and a read-ahead that grew from 8 to 64 MiB with the bytes read. A reader at 128 kbit/s lost it after each
10 s of blocking, and fetched 3.9 bytes for each one. 100 slow clients cut a fast one to a thirtieth. 64 MiB is one round trip of 10 Gbit/s at 50 ms.

## Design

The reader's own rate is its bytes over the time in which it did not wait for data. Unlike the delivered rate, that does not depend on the read-ahead, so
there is no feedback to get stuck in. A stream holds 16 fetch latencies of it, and at most 8 times what it has read. The first 256 KiB that a socket takes prove nothing.

Nobody knows a new reader's rate. One that has declared its end is assumed to take 1 Gbit/s, on a credit of 32 MiB that all streams share, so the waste is
bounded for any number of slow readers. An open-ended range, which players send, gets none.

Considered and not built: max-min shares of each reader's demand, which again give a fast reader only the share of a slow one; parking a request's stream
for the next range, which the detector of traversals already covers.

## Results

In virtual time, with a round trip of 100 ms (`internal/gateway/load_test.go`):

| Case | Before | After, at most |
|---|---|---|
| A player at 4 Mbit/s seeks, and reads for 2 s | 12.6 MB fetched | 3 MiB |
| 200 MiB at 400 Mbit/s beside 100 slow clients, in 64 MiB | 13.5 s | 5.3 s |
| 1 GiB at 10 Gbit/s | 1.96 s | 1.26 s |
| 20 MB | 3 round trips | 2 |
| Consecutive ranges of 256 KiB, over the link's time | 5.8 | 1.4 |

With real processes at 50 ms, in Gbit/s. These include the gains of the scheduler and the transport:

| | a5fea08 | After | `get` |
|---|---|---|---|
| `cat` of 20 MB, 1 Gbit/s, from the start of the process | 0.24-0.25 | 0.33-0.37 | 0.34-0.36 |
| `cat` of 1 GB, 10 Gbit/s | 2.62, 2.70, 2.69 | 3.30, 3.37, 3.20 | 2.59, 2.65, 2.84 |
| The same with 3% loss | 1.73, 1.72, 1.65 | 2.39, 2.27, 2.07 | |

`video` on 50 nodes in virtual time, one run each: no stall before or after, and the first byte took 386 and 392 ms at the median.

## What failed

- **Whole ranges only.** With 280 streams on 20 Mbit/s, an early client's first 256 KiB took over 20 s. A reader now takes the verified blocks of a range after 200 ms.
- **Shares by rate alone.** 2,000 fast clients each had two ranges of about 100 kB queued in the downloader, of which 17 MB in all were in flight. A fetch costs about
  270 µs, so they took 7.5 s/GB against 3.0 for 200 clients. Now such streams hold nothing until their turn. That alone gave 5.0 s/GB, and 4.4 Gbit/s for 2.3 (one run each).
- **Turns only for streams with a small share.** That was bistable: a fifth of the streams kept a large share, bypassed the queue, and got 8 times as much. Whoever waits for
  its sources now queues once anyone does.
- **Turns from a fixed pool** of a sixth of the memory would have capped distant holders at that pool for each latency. They take whatever the budget has free.
- **"No turn for 2 s means a stall"** held from the start, and streams that bypassed the queue kept the memory full for ever. A stall now needs a wait that saw no turn.
- **Always copying from a large segment**, so that a slow reader does not pin 4 MiB, made 64 readers of one file evict it in 5 of 20 runs.
