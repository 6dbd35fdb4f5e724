# The gateway under load

Fixes F520, F521 and F524. F90 stays open. [read-ahead](read-ahead.md) has the memory of streams.

## Problem

128 slots were filled by slow clients, or by 8 requests a second for an unavailable file, while the gateway was idle. With the limit raised, it collapsed.

## Decisions

- **Memory decides the count**: one request for each 128 KiB. Downloads leave an eighth to short responses, and count only once they send.
- **Bandwidth** refuses a download while more streams wait for data than the measured rate could give 128 kbit/s. The request first waits up to 2 s, because a new gateway has measured
  no rate, and would refuse most of a burst that it can carry. The latency of fetches was rejected as the signal: a few slow holders raise it.
- **A request without a first byte yields after 5 s**, but only at a limit. Always preempting the oldest would let retries keep every slow request from finishing.
- **Ranges and preconditions** are evaluated here, since `http.ServeContent` reads one line of each header and can neither bound nor prefetch several ranges. Over 200 get 416:
  ignoring them would send the whole file, which is more work.

## Results

`bench/gateway` with 100 files, on 4 of 10 reserved cores of a busy AMD EPYC guest. Runs of one binary differ by up to 25%. They include the gains of the scheduler and the transport.

| Case | a5fea08 | After | nginx |
|---|---|---|---|
| `mixed-2000`, Gbit/s | 0.28, 0.26, 0.23; 1,780 clients got nothing | 6.89, 6.59, 5.27; all got bytes | 22.5, 21.6, 12.8 |
| `mixed-2000-shared`, one run | | 9.07 | |
| `overload-19000`, one run | | 7.42; p99 to the status 0.2 s | |
| `ranges` a second, one run | 1,769 | 7,923 | 35,606 |
| `cached-small` a second, one run | 41,862 | 48,360 | 62,568, limited by the clients |

| Change, by itself | Before | After |
|---|---|---|
| A hint's hash list is not verified again, and one new fetch at a time waits for the downloader's lock; `ranges` | 3,766, 3,813 | 5,069, 5,366 |
| Header and body in one `writev`, and fewer collections; `cached-small` | 44,345 | 45,062, within the noise |
| No 64 KiB buffer for each refusal, retries spread at 1,000 a second, and 32 KiB of each stream charged to the cache; `overload-19000` | 1.9-3.8 Gbit/s, 12,000 broken connections | 7.4, none |

### A burst passed the bandwidth check (F780)

A request was checked against the number of waiting streams, but counted only once it waited. All that were scheduled in between passed: 427 to 505 clients on a link for 284, in 4 of 24 runs
with 16 threads on 2 cores. Now the check adds to the count in one step, and the first segment keeps that count while it is in flight.

### Huge pages

Page faults took 6% of the CPU time and TLB shootdowns 3%, and the rest of the profile was flat with cache misses. Many distributions give transparent huge pages only on request, and Go makes none.
The gateway now advises them for a buffer of nearly its whole limit, and frees that, so the heap grows into it. On an idle machine, with the [event queue](several-cores.md#the-downloaders-event-queue):

| Case | Without | With |
|---|---|---|
| `mixed-2000`, Gbit/s | 9.4, 9.0, 8.2 | 11.1, 8.2, 8.9 |
| `fast-2000` | 7.5, 8.1, 8.1 | 8.0, 8.6, 9.6 |
| `ranges`, 1,000 a second | 9.8, 9.7, 9.2 | 10.6, 11.3, 10.1 |
| `cached-small`, 1,000 a second | 52, 47, 50 | 54, 50, 51 |
| Peak MiB in `mixed-2000` | 985-991 | 999-1,004 |

Advising only the chunk buffers gained 12% of the CPU time in one series on a busy machine and nothing in another, where the whole heap gained a fifth. For `get` it was within the noise, and clearing
fresh huge pages took 7% of its time, which a small download would not earn back.

## What keeps it from the roofline

- **Streams.** The gateway uses 3.5 of its 4 cores at about 3 s/GB, against about 1.4 for decrypting, hashing and the sockets. The rest is the cost of each fetch, and threads that sleep and
  wake. A fifth of the buffers miss their pool, because their sizes change and each collection empties it. Flat combining of the downloader's lock gained nothing
  (3.73, 4.70, 4.65 Gbit/s against 3.66, 3.85, 4.61), and spinning raised the cost with the busy cores.
- **Small files** take 74 µs against nginx's 29. System calls are a quarter, and `net/http` about a third. The rest is spread over some 65 allocations and 20 lock acquisitions, none above 4%.
  A cache of prepared responses might save a fifth, and would repeat the checks of takedowns.
- **Small `--memory`.** Below 48 MiB the collector reaches its CPU limit and lets the heap overshoot. A lower runtime limit made that no better: 141 MiB for 64. A smaller cache did: 120.
