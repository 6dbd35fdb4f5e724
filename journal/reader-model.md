# One model for the reader

## The problem

The downloader of e0607f3 ([download-scheduler.md](download-scheduler.md)) was tuned to readers of 50 Mbit/s in a network
that is a fifth used. It had a flag for each symptom, mixed its logic with I/O, and its tests covered 13% of it. Its
estimate of the downlink fell whenever holders were slow. At 256 kbit/s a download timed out with a full link, and at
600 ms of RTT it sent 2 bytes per byte.

## The choice

docs/reading.md has the rules. Three quantities replace the flags:

- **When a chunk is due**, in bytes of its stream. It orders the chunks of streams, of long files and of a file's end alike.
- **Supply**: the direct sources' rate against the rate that this needs. It replaces lagging, critical, starved, crowded and scarce.
- **A source is a route**, not a node. A second relay, a new address and a direct session are then just more sources, and the
  review of slow relays and the disputes over addresses are gone.

The aim was 1,700 lines, and it was missed: the package has 3,200, against 2,700 before. It has gained resuming, damaged
replicas, the signals for parity and a separate driver, and has one state change a line. Its own tests cover 93%.

## Results

Everything here is in virtual time, one run a cell. The holders, the transport and placement changed between most rows, so only
rows of one table compare. Cells with two figures are p50 / p99 slowdown. With 60 to 190 downloads a run, p99 is the worst or second worst.

| Small scenario, seed 2 | e0607f3 | The first rebuild, with the new placement and admission |
|---|---|---|
| `peak-cold`, 300 nodes | 1.06 / 1.27 | 1.05 / 1.19 (1.81 in an earlier run) |
| 4 times the load, 100 nodes | 1.22 / 1.70 | 1.15 / 1.40 |
| `peak-diverse`, 300 nodes; p50 at 1,000 Mbit/s | 1.25 / 8.05; 2.40 | 1.09 / 3.96; 1.58 |

Later builds gave 1.07 / 1.14 at 4 times the load (1.11 / 1.17 with seed 4711), and 1.16 / 1.90 at 5 times. At 9 times for 40 s on 50 nodes, all
191 downloads finished, with 1.57 / 4.12.

`go test ./internal/download -run AnyLink -sweep -v`, as slowdown and send ratio:

| Link | e0607f3 | Now |
|---|---|---|
| 128 kbit/s, 9 MB | timeout | 1.07, 1.54 |
| The same with a queue of 100 ms, 2 MB | 2.27, 14.1 | 1.16, 1.71 |
| 256 kbit/s, 80 MB | timeout | 1.05, 1.13 |
| 2 Mbit/s | 1.11, 1.40 | 1.06, 1.21 |
| 50 Mbit/s | 1.04, 1.19 | 1.01, 1.12 |
| 300 Mbit/s | 1.30, 1.10 | 1.09, 1.09 |
| 600 ms, 5 MB | 1.09, 1.98 | 1.06, 1.27 |
| 2 s, 30 MB | 1.26, 1.75 | 1.10, 1.18 |
| 15% loss | 1.12, 1.35 | 1.17, 1.27 |
| A queue of 5 ms | 1.09, 1.33 | 1.19, 1.25 |
| A policer | 1.05, 1.42 | 1.03, 1.49 (up to 1.56) |
| Beside a Cubic flow | 1.30, 1.20 | 1.75, 1.08 |

Beside a Cubic flow a download now takes a little over half of the link, and no longer three quarters.

## Each rule by itself

Mean slowdown of 18 or 9 successive readers among 24 idle nodes with mixed uplinks and RTTs, and 3% loss. A running reader has made one download.

| Removed | 50 Mbit/s, new | 1,000 Mbit/s, new | 1,000 Mbit/s, running | Send ratio at 1,000 |
|---|---|---|---|---|
| Nothing | 1.01 | 1.35 | 1.04 | 1.24 |
| The capacity rises with any burst, not only once an interval | 1.06 | **2.75** | 1.00 | 1.18 |
| A source is passed over if its block would be late | 1.02 | 1.51 | **1.30** | 1.29 |
| Hedges in the endgame, before a request is overdue | 1.01 | 1.44 | 1.14 | **1.11** |
| The least loaded source, against a random one | 1.01 | 1.38 | 1.07 | 1.23 |
| e0607f3 as a whole | 1.01 | 1.74 | 1.21 | 1.11 |

| At 4 times the load | Slowdown | Send ratio |
|---|---|---|
| Reference, seed 2 | 1.095 / 1.167 | 1.12 |
| Chunks in file order, not level | 1.182 / 1.289 | 1.16 |
| A random source | 1.079 / 1.145 | 1.12 |
| A downlink queue of 35 ms, not 20 (chosen) | 1.067 / 1.143 | 1.12 |
| Reference with 35 ms, seed 4711 | 1.108 / 1.165 | 1.07 |
| 80 ms of work at a source, not 50 | 1.116 / 1.203 | 1.09 |
| Half of the reported share as a floor under a path's rate | 1.119 / 1.186 | 1.08 |

The choice of the least loaded source shows no gain in these runs: the windows already follow the load reports. It stays
because some order is needed, and this one leaves a loaded holder alone when an idle one suffices.

| 150 readers of one 20 MB file, 200 nodes | Slowdown | Send ratio | Packets dropped at 50 Mbit/s downlinks |
|---|---|---|---|
| Overdue requests are free, and the gain reaches 8 | 1.26 / 1.59 | 1.63 | 550,000 |
| They are charged by their age; gain up to 2.5 | 1.10 / 1.38 | 1.30 | 135,000 |
| That, and the pace falls with the queue (not kept, but also in the next rows) | 1.10 / 1.36 | 1.30 | 135,000 |
| 10 sources a chunk, not 16 | 1.11 / 1.41 | 1.31 | 165,000 |
| No further sources while the downlink is full | 1.12 / 1.45 | 1.33 | 160,000 |
| Gain up to 1.8 (chosen) | 1.11 / 1.43 | 1.23 | 55,000 |

| Other changes | Before | After |
|---|---|---|
| Cancel overdue requests after the link has collapsed: time to finish once it is back | 6-23 s | 6-8 s |
| No block in a probe once a holder has answered: the first 256 KiB | 3 round trips | 2 |
| Ask the successors of dead nodes at once, and skip unresponsive ones: absent keys within 2 s | 75% | 98% |
| Answers offset unanswered probes in the hedge delay: the same | 98% | 99.7% |

## Wrong guesses

- **That overdue requests can be free**, as they are in a model without packets. Holders serve the fewest remaining bytes first, so a
  new reader's requests wait at dozens of them, and all arrive together when its turn comes.
- **That one budget can bound hedges and relays without exception.** In a crowd it ran out, and the last 17 blocks of a download then
  waited 9 s at one cache while ten others were idle. The exception and other changes took p99 from 3.9 to 1.6.
- **That a short supply marks one chunk.** In an overloaded network it marks all, and real processes sent 41 `FIND_NODE` for each
  chunk. Such route searches are now rationed for the whole node.
- **That a queue seen on several paths is the downlink's.** Five holders of 1 Mbit/s each have one of their own, and took a reader's estimate from 100 to
  2 Mbit/s. Two lost packets among the eight of an interval took another's to 0.1.
- **That a source should wait for any that could finish the chunk sooner.** Two equal sources each waited for the other, and the timeout was suspended
  meanwhile. Only a strictly faster one counts now, and the timeout is suspended only while the downlink or the source is really occupied.
- **That the reader alone sets the send ratio of a slow link.** With one block outstanding, holders' bursts still sent 3 bytes per byte at 128 kbit/s, because no
  session lasts long enough to learn the link. `GET` now states a *max rate*.

## Commands

Each is `lumen-lab run scenarios/NAME.toml --virtual`, with `--set` before each setting.

| Run | Settings |
|---|---|
| Small `peak-*` | `catalog.size=300MB catalog.sizes.median=30MB catalog.sizes.max=100MB catalog.large_file_size=0 catalog.large_file_reads=0 catalog.seeder_count=24 nodes.full_share=0 timing.warm_up=8s timing.measure=25s timing.cool_down=3s lookups.rate=10 uploads.uploader_count=1`. The first table had 400 MB and the scenario's full nodes, and seed 4711 measured 16 s. |
| `peak-cold`, `peak-diverse` | Those, and `nodes.count=300 downloads.rate=3.6` |
| `peak-heavy` at 4, 5 and 9 times | Those, and `nodes.count=100 downloads.rate=5.3`, `6.6`, or `nodes.count=50 downloads.rate=6 timing.measure=32s timing.max_drain=100s` |
| `flash-crowd`, seed 2 | `nodes.count=200 nodes.rented_share=0.5 nodes.nat_share=0.1 nodes.full_share=0 crowds.0.count=150 crowds.0.at=1s timing.warm_up=1s timing.max_drain=25s` |
| `absent-key` | `timing.warm_up=5s timing.measure=15s downloads.rate=0.2 catalog.size=10MB` |
