# K19, K20, K22: downloads timed out with their holders up

- **Found by** the testbed: on 20,000 nodes, in `growth` on 2 cores, and in `hot-key-defaults`.
- **Cause.** Unknown. F54, F56, F60, K21 and K23 could each explain them, which nobody has shown. The test of [K21](K21-uplink-estimate-in-a-flood.md) has the symptom of K22: a read beside a hot key times out on a slow signer.
- **State.** Open. None recurred in the runs below, but only `growth` ran at its full size.
- **Test.** `TestFetchToleratesLongSchedulingDelays` in internal/download, expected to fail. It shows [the symptoms under CPU starvation](#cpu-starvation-in-virtual-time), and not that the original runs had that cause.

## Runs after those fixes

Real processes on one shared machine. `growth` had 2 cores, and the others 7.

| Scenario, seed | Changes | Result |
|---|---|---|
| `growth`, 2 and 101 to 104 | None | All 6,582 downloads and 3,194 lookups succeeded, at 80 to 95% CPU. Only 20 to 60 of the 100 drains ended within a run, which misses the goal ([K26](K26-saturated-host.md)). |
| `growth`, 2 and 105 | None; a later build | All 2,820 downloads and 1,303 lookups succeeded, at 89 and 90% CPU, without a violation. Only 33 and 16 of the drains ended. |
| `hot-key-defaults`, 1 | A tenth of the downloads, 2 uploaders, 500 MB of files | **226,914 `lost_after_ack` and 175,885 `unanswered_request`**; see below |
| The same in virtual time | | Stopped as too slow, before the hot key began |
| `hot-key-defaults`, 2 | Also 300 nodes, 0.3 downloads and 1,500 hot requests a second | No timeout in 89,881 hot requests and 4,102 lookups. **A `send_ratio` violation of 1.54** |
| `hot-key-defaults`, 3 | As seed 2, with 200 nodes and 2,500 hot requests a second | No violation; 150,419 hot requests and 4,059 lookups |
| `drill`, 1 | 300 nodes with the same downloads per node, 500 hot requests a second; a fifth of the nodes crash for 60 s | No timeout or violation; 357 downloads, 3,364 lookups and 123 names |
| `drill`, 2 | The same with 500 nodes, and 40% of the downloads per node | No timeout or violation; 286 downloads, 3,515 lookups and 274 names |

K19 affected about 1 download in 10,000, so these 643 say little about it.

**The failed run lacked CPU.** Its 1,000 nodes took 4.3 of the 7 cores before the hot key began, and at seed 3 half of the hot requests filled all 7. The client processes then
reported nothing for up to 20 s at a time, and 75% of the hot requests and most lookups timed out. Timeouts ended within 36 s of the hot key's end, and all 70 measured downloads succeeded.
We did not trace those timeouts one by one. One lookup had begun 4.5 s before the hot key, with 3 healthy signers, and was still searching when its process stalled.
Two others needed 77 and 87 requests and under 6 s. We do not know why those searches were so long.

The slowest lookup of `drill` at seed 1 took 22 s. All 5 of its signers were down for the first 18.

## `hot-key-defaults` on 32 cores

ef7ff89 and the second release (f5e6ecf) ran alternately on an otherwise idle machine, with all 1,000 nodes and 5,000 hot requests a second for 60 s.
The other load was a third of `peak`, with 1 GB of files. [The earlier figures](../earlier-benchmarks.md#against-the-second-release) have the command.

| Seed | Build | Hot requests, all successful | Their p99, ms | Neighbors' failed lookups | Mean CPU use | Violations |
|---|---|---|---|---|---|---|
| 1 | ef7ff89 | 300,376 | 519 | **1** of 2,080 | 58% | 0 |
| 1 | f5e6ecf | 300,376 | 525 | 0 | 60% | 0 |
| 2 | ef7ff89 | 299,812 | 519 | 0 of 2,088 | 59% | 0 |
| 2 | f5e6ecf | 299,812 | 534 | 0 | 61% | 0 |
| 3 | ef7ff89 | 300,429 | 492 | 0 of 2,106 | 52% | 0 |
| 3 | f5e6ecf | 300,429 | 481 | 0 | 53% | 0 |

The failure on 7 cores did not recur: these runs took 16 to 19 cores on average. The second release passes too, so they do not show that K22 is fixed.

At seed 1, the slowest lookup of a neighbor before the hot key
took 29.4 s, and 27.6 s in the second release. At seed 3, the end of the run cut off 1 of 211 downloads in each build.

### The failed lookup of seed 1

We replayed that trace with 1,000 real nodes on 6 cores. It kept all faults and all 3,959 lookups, had no downloads, uploads or hot requests, and its files were cut to 100 kB.
Again exactly one neighboring lookup failed. It began at 108 s, and **all 5 of its signers had been crashed or paused since 20 s at the latest**, so it is no violation.
The run on 32 cores kept no history, so we infer that its failure was of the same kind: the checker excused it too.

Every other lookup took at most 1.3 s, including two that had one signer left. The lookup of 29.4 s did not recur. A frequent signer of the neighbors resumes at 72 s,
which would explain it if the other four signers were down, but that is not shown. One lookup with 4 signers down and the last behind NAT needed 30 requests; those of 77 and 87 remain untraced.

## CPU starvation in virtual time

A new reader fetches 64 KiB from 5 signers. On one side, each read of the socket, and with it each transport timer, is delayed. Two runs a cell.

| Delay, s | Starved holders | Starved reader |
|---|---|---|
| 1, 2 | Success in 3 and 6 s | Success in 4 and 8 s |
| 3, 4 | Success in 9 and 12 s | Timeout with 5 known holders, as in K19, after 57 to 79 requests |
| 6, 8, 12, 20 | Timeout | Timeout without finding a holder |

The likely cause, from the code: dials and unacknowledged sessions expire after `ackTimeout` unless the path's RTT is long. RTTs use the kernel's
receive time, so a process's own delay does not lengthen its dials, and a peer knows nothing of it.

**Failed attempt.** Measuring a late handshake response when it is processed let the reader with a delay of 6 s find all 5 holders, but it still received no block. The change was removed.

## K77 to K83 on real processes

One run each. None was repeated on the code before the fixes, so they show the behavior, and not that the fixed lines caused it.

| ID | Run | Result |
|---|---|---|
| K77 | `spillover`, and the full tables of the runs above | No panic |
| K78 | The hot keys above | No timeout at seeds 2 and 3 |
| K79 | `drill` above; we did not check the length of its voter lists | All 397 names were published and resolved |
| K80 | `flash-crowd` at seed 59, with 250 nodes and 80 readers | All succeeded, with a slowdown of 1.10 / 1.61 |
| K81 | 4 readers of 5 MB at 128 kbit/s, on 20 nodes | All succeeded. **A `send_ratio` violation of 1.70**, with 21 MB of `DATA` for 20 delivered |
| K82 | 80 nodes, of which 60 have full disks and 4 crash | All 137 uploads succeeded |
| K83, turnover | Each of 20 nodes loses its disk within 280 s; `absence_timeout` is 4 s | All 253 downloads and 89 lookups succeeded |
| K83, hung disks | 4 of 40 nodes; `absence_timeout` is 10 s | No violation; repair created 59 MB, 99% of it within 65 s |
| K83, clocks | `stale-disk` | No violation |
| K83, merge | 410 nodes are split in halves for 80 s | 38 excused timeouts, all of reads begun in the partition. **A `send_ratio` violation of 1.87**, with 1% of duplicates and 195 MB of initiations |

Both of these send ratios charge minutes of membership traffic to few downloads. We did not separate it.

The remaining paths are in [K83](K83-real-process-runs.md).

## Since

The starved reader of the table above succeeds at 4 and 6 s ([read-timeouts.md](../read-timeouts.md#a-starved-reader-k19-k22)), in `TestFetchToleratesLongSchedulingDelaysOfTheReader`.
Starved holders (K20) are open, and `TestFetchToleratesLongSchedulingDelaysOfTheHolders` is expected to fail. The original runs were not repeated. Each timeout now names its cause.
