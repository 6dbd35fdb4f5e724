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

## What keeps it from the roofline

- **Streams.** The gateway uses 3.1 of its 4 cores at 3.6 s/GB, against about 1.4 for decrypting, hashing and the sockets. The rest is the cost of each fetch, and threads that sleep and
  wake at the transport's serial pass and the downloader's lock. Flat combining of that lock only moved the wait from the pass to the receivers (3.73, 4.70, 4.65 Gbit/s against 3.66, 3.85, 4.61),
  and was dropped. Spinning raised the busy cores, and the cost with them.
- **Small files** take 74 µs against nginx's 29. System calls are a quarter, and `net/http` about a third. The rest is spread over some 65 allocations and 20 lock acquisitions, none above 4%.
  A cache of prepared responses might save a fifth, and would repeat the checks of takedowns.
- **Small `--memory`.** Below 48 MiB the collector reaches its CPU limit and lets the heap overshoot. A lower runtime limit made that no better: 141 MiB for 64. A smaller cache did: 120.
