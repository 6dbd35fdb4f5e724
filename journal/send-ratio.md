# The send ratio on any link

## Problem

The limit is 1.5 bytes sent per byte delivered. Three cases were known to break it: `overload`, short reads at 128 kbit/s, and one
policer. A grid of 263 links (64 kbit/s to 30 Mbit/s, policers and queues, 60 ms to 2 s, 1 to 20 MB) broke it in 192, with up to 11.3.
Nearly all of the excess was dropped at the reader's downlink:

1. Three packets that pass a policer together gave a capacity of 12 Mbit/s or more, and the reader requested a round trip of that.
2. Holders retransmitted at their uplink's rate, which each interval lowered by at most three quarters.
3. A holder learned the reader's rate limit only with its next request, and each holder got 1.25 times the whole link.
4. The reader's caution faded every 100 ms, whatever the RTT.

## Options

Means over 41 to 49 links of the grid, in virtual time, one run each. The set changed twice, so only the rows of one group compare.

| Change | Send ratio; worst | Slowdown |
|---|---|---|
| Packet conservation at the sender (the whole grid had 2.42 without it) | 2.10; 3.48 | 1.26 |
| And caution that grows to 1 s, and fades per latency | 2.06; 3.43 | 1.22 |
| And a bound on the bytes outstanding while the capacity is unproven | 1.69; 2.97 | 1.24 |
| *From 2 MB:* reader only, each source limited to the whole link | 1.49; 2.12 | 1.19 |
| The sources divide the link | 1.48; 2.19 | 1.21 |
| And a request for no blocks states a new limit | 1.46; 2.31 | 1.20 |
| *From 128 kbit/s:* reader only, and the capacity falls in the first interval of heavy loss | 1.43; 1.97 | 1.17 |
| With packet conservation | 1.38; 1.66 | 1.22 |
| And bursts of 1 ms while that applies | 1.37; 1.67 | 1.18 |

A first window of 96 KiB gained 0.01 to 0.04. We kept 288 KiB, which covers a stream's first range.

## What failed

- **Packet conservation for every session.** It passed all tests, and took the transport sweep's worst cell from 93% to 3%. It also hid
  a fall of the uplink for up to 20 s. Delivered packets now earn credit, so it only acts on a session that has lost heavily from its start.
- **Deleting the three older rules for loss.** Each came back: for that sweep, and for uploads at 128 kbit/s.
- **One threshold for heavy loss.** A crowd's readers overflow briefly, and their p99 rose from 1.16 to 1.77. With 25 points on links that have
  shown a queue it is 1.25 to 1.45, still above that one run.
- **Forgetting heavy loss by intervals.** When all holders lose their uplinks, a reader sees the same as a policer at 40 kbit/s, where an interval takes
  seconds. 4 to 16% of those reads timed out. Caution now fades with time, unless the loss has lasted for 896 packets. With 256, readers
  still recovered 10 s late.
- **Only lowering a source's limit.** A source that had all remaining requests kept its limit for 30 s.
- **Counting loss only if two sessions have it.** The mean rose from 1.37 to 1.44 or more. Sustained rates now keep one lossy source from lowering the capacity.

## A reader that waits for its CPU

Beside libtorrent, with 300 real nodes on 8 cores, Lumen sent 1.48 and 1.56, where e0607f3 sends 1.09. On 40 nodes and 3 cores, the readers' sockets dropped a
sixth of the packets. A buffer of 16 MiB instead of 4 took that run from 1.28-1.42 to 1.08. A system that clamps the buffer does not gain.

## `overload`

Of 206 MB beyond the 401 delivered, initiations were 37, retransmissions 41, `DATA` that was duplicate, relayed or canceled about 54, and `PEERS` 10.
The headers of 950,000 packets are most of the rest. Each phase alone, with the downloads beside it:

| Phase | e0607f3 | Before | After | Change |
|---|---|---|---|---|
| No fault | 1.18 | 1.25 | 1.18 | No early hedges in a download of up to 3 fetches |
| Disks stalled | 1.24 | 1.49 | 1.37 | No hedge without a budget to a source that rejects |
| Uplinks cut | 1.28 | 1.44 | 1.34 | The budget is not refilled for each fetch |
| CPU limited (real processes) | 1.73-1.83 | 2.11-2.31 | not run alone | One probe every 2 s for a small chunk while answers are late |

A bound of a tenth on all early hedges raised p90 in `peak-diverse` from 1.09 to 1.36. Fewer parallel probes without a longer hedge delay gained nothing.

## Results

`go test ./internal/download -run AnyLink -sweep -v` still failed, until [K50](bugs/K50-send-ratio-on-slow-links.md). Its 240 links, from 128 kbit/s on, had a mean of 1.34 and a slowdown of 1.14.

| Download | Links | Above 1.5 | Worst |
|---|---|---|---|
| 2 MB | 72 | 28 | 1.72 |
| 5 MB | 48 | 8 | 1.75 |
| 8 MB | 72 | 2, and 2 timed out, which [read-timeouts.md](read-timeouts.md) fixes | 1.53 |
| 20 MB | 48 | 2, both behind a policer at 2 s of RTT | 1.70 |

`overload` with real processes sends 1.47 and 1.51 on seeds 1 and 2. Beside libtorrent, Lumen still sends 1.22 to 1.28.

The transport's last sweep had a mean efficiency of 95.7% (e0607f3: 95.9%), a worst queue p95 of 29 ms, and left Cubic 0.46 of the link, at least 0.15.
One cell, a 5 ms queue at 5 Mbit/s and 400 ms, had 75.9%, and the next 92.6%. That one is no noise: 30 runs give about 74%, against 95% on e0607f3. It came with the restored rule for a slow session's loss. Limited to slow uplinks, that rule leaves 90%.
