# Figures of earlier commits

[The benchmarks](../docs/benchmarks.md) once mixed over a dozen commits, so a reader could not tell what the present code does. This file keeps the figures that were
replaced there or not repeated, with the terms of that page. **Bold** figures miss their goal. "Present" refers to the commit that a section names.

Each figure is one run, and a list has one for each seed. A run had one machine of 32 cores, or several of 8, whose real network adds delay.
Commits of 8 characters, f348bdb and 4b681f1 follow the third release, a5fea08. The others precede it.

## Downloads

### Gigabit readers, and crashes

Alternately with the third release, a5fea08 (built as 4b681f1), on one machine, with 1,000 nodes and seeds 1 to 3.
Every download succeeded, no upload was refused, and no run had a violation. Hosts were 41 to 76% busy. See [where the time goes](where-the-time-goes.md#gigabit-readers-on-1000-nodes).

```sh
run() { lumen-lab run scenarios/$1.toml --seed $SEED --work-dir /dev/shm/x --set archive.rate=1 --set timing.warm_up=$2s \
    --set timing.measure=$3s --set timing.cool_down=$4s --set timing.max_drain=$5s "${@:6}"; }
run peak-gigabit 10 45 5 35
run peak-gigabit-failure 10 25 5 35 --set faults.0.at=10s --set catalog.large_file_size=0
run peak-failure 15 40 10 70 --set faults.0.at=15s --set catalog.large_file_size=0
```

| Scenario; commit | Figure | Result | a5fea08 | Goal |
|---|---|---|---|---|
| `peak-gigabit`; 68d8f31b | Slowdown p50 | **1.155, 1.1503**, 1.11 | 1.55, 1.46, 1.41 | 1.15 |
| | p99 | **1.86, 1.81, 1.73** | 3.12, 3.17, 2.92 | 1.5 |
| | p50 / p99 of all 1,009 | 1.14 / **1.80** | 1.47 / 3.13 | 1.15 / 1.5 |
| | The faster of two 1 GB files | 1.14, **1.155**, 1.12 | 1.20, 1.26, 1.24 | 1.15 |
| | The slower | **1.45, 1.38**, 1.33 | 1.60, 1.40, 1.45 | 1.35 |
| | Send ratio | 1.20, 1.21, 1.23 | 1.18, 1.18, 1.20 | 1.25 |
| | Uploads' share of the uplink, % | 73, 81, **64** | 75, 80, 67 | 70 |
| | Storage nodes' cores | 10.9, 10.2, 9.8 | 11.7, 11.6, 11.3 | |
| `peak-gigabit-failure`¹; d496a46c | Slowdown p50 | 2.01, 1.34, 1.48 | 2.29, 2.67, 1.86 | |
| | p99 | **4.58, 2.50, 2.90** | 4.33, 8.74, 7.84 | 2 |
| | p99 of all 549 | **3.89** | 6.37 | 2 |
| | Send ratio | 1.28, 1.23, 1.26 | 1.18, 1.20, 1.16 | 1.5 |
| `peak-failure`; 23cd3c41 | Slowdown p99; p50 is 1.03 throughout | 1.18, 1.08, 1.31 | 1.12, 1.10, 1.29 | 1.5 |
| | p99 of all 896 | 1.19 | 1.20 | 1.5 |
| | Send ratio | 1.09, 1.14, 1.07 | 1.08, 1.14, 1.07 | 1.5 |
| | Uploads' share of the uplink, % | **62, 65, 56** | 55, 69, 61 | 70 |
| | Storage nodes' cores | 10.8, 12.1, 11.0 | 9.7, 11.9, 10.4 | |

1. Only seed 3 is a fair comparison: the hypervisor withheld 1,339, 334 and 59 CPU-seconds, and 1,856, 1,767 and 134 from a5fea08.
   The host dropped 43,000 to 1,070,000 packets a run, against 82,000 to 480,000 with a5fea08.

### Readers of 50 Mbit/s

`peak` at f348bdb, in the same way, as `run peak 15 45 10 70` without the 1 GB file. Every download succeeded, with no violation. At seed 1 the host withheld CPU time, most from a5fea08.

| Figure | Result | a5fea08 | Goal |
|---|---|---|---|
| Slowdown p50 | 1.02, 1.02, 1.02 | 1.11, 1.03, 1.03 | 1.12 |
| Slowdown p99 | 1.06, 1.06, 1.07 | 1.32, 1.07, 1.07 | 1.2 |
| Send ratio | 1.09, 1.11, 1.08 | 1.09, 1.12, 1.07 | 1.15 |
| Lookup p99, ms | 244, 238, 250 | 634, 239, 246 | 300 |
| Uploads' share of the uplink | 73%, 83%, **69.9%** | 41%, 84%, 71% | 70% |
| Resolving a name, p50, s | 0.19, **0.45, 0.51** | 1.00, 0.73, 0.77 | 0.3 |
| Publishing one, p50, s | **1.59, 1.18, 1.09** | 3.68, 3.15, 2.55 | 0.8 |
| Memory of a node, p50, MB | 15.4, 14.8, 15.1 | 13.7, 13.0, 12.9 | 30 |

### Full disks

One run each on 1,000 nodes, near commit deb4140b, with `--link-replicas` and no 1 GB file ([method](unequal-disks.md)). Every download succeeded, with no violation. a5fea08 cannot upload the catalog of `peak-filled`.

| Scenario; measured time | Host busy | Slowdown p50 / p99 | Goal | Lookup p50 (goal 65 ms) | Uploads' share (goal 70%) |
|---|---|---|---|---|---|
| `peak-filled`; 110 s | 84% | 1.03 / 1.09 | p99 1.2 | **66** | **63%** |
| `peak-filled-gigabit`; 55 s | 78% | **1.43 / 3.13** | 1.4 / 2.5 | 58 | **54%** |

### A crowd and a hot key

d496a46c and 3964c49f, which precedes the present [rule for hot chunks](popular-chunks-and-stragglers.md), alternately with 1,000 nodes and seeds 1 to 3.
No run had a violation. The hypervisor withheld over 300 CPU-seconds from 3964c49f at seed 1, and from d496a46c at seed 3.

```sh
lumen-lab run scenarios/flash-crowd.toml --seed $SEED --work-dir /dev/shm/x --set timing.warm_up=10s --set crowds.0.at=10s
run hot-key-defaults 10 40 5 40 --set streams.0.at=25s --set streams.0.duration=25s --set catalog.large_file_size=0 \
    --set catalog.size=1GB --set downloads.rate=2.5 --set uploads.uploader_count=5
```

| Scenario | Figure | Result | 3964c49f | Goal |
|---|---|---|---|---|
| `flash-crowd` | Slowdown p99; every download succeeded | 1.25, 1.16, 1.18 | 1.26, 1.17, 1.16 | 2 |
| | Send ratio | 1.24, 1.23, 1.25 | 1.25, 1.23, 1.24 | 1.3 |
| `hot-key-defaults` | p99 of 125,000 hot requests, ms; all succeeded | 538, 680, **1,026** | 666, 533, 503 | 700 |
| | Neighbors' p99 over their usual | 1.12, **2.61, 5.75** | 1.74, 1.52, 1.98 | 1.5 |
| | Slowdown p99 | 1.06, **1.24, 2 of 110 failed** | 1.13, 1.12, 2 of 110 failed | 1.2 |
| | Send ratio | **1.28, 1.38, 1.26** | 1.26, 1.38, 1.28 | 1.15 |

A shorter run, `run hot-key-defaults 3 25 2 8` with a catalog of 300 MB and the stream from 13 s for 15 s, compared bc57a46a at seeds 1 and 2 with 3964c49f at seeds 1 to 3.
The hot p99 was 694 and 582 ms, against 933, 669 and 645. The neighbors' ratio was **2.82** and 1.26, against 5.44, 1.74 and 2.78. At seed 1 the hypervisor withheld 204 CPU-seconds from 3964c49f.
Its end cut off a fifth to a third of the downloads, and all five runs **violated the send ratio**: 1.83 and 1.76, against 1.79, 1.71 and 1.97.

### Against the second release

`hot-key-defaults` at ef7ff89 and the second release, alternately on one machine, with 1,000 nodes, seeds 1 to 3, and a third of `peak`. No run had a violation.
Every download succeeded, except one in each build that the run's end cut off. In `peak-failure`, uploads saved 6 to 12% less than the second release's.

```sh
lumen-lab run scenarios/hot-key-defaults.toml --seed N --work-dir /dev/shm/x --set catalog.large_file_size=0 \
    --set catalog.size=1GB --set downloads.rate=2.5 --set uploads.uploader_count=5 \
    --set timing.cool_down=10s --set timing.max_drain=40s
```

| Figure | Result | Second release |
|---|---|---|
| Success of about 300,000 hot requests a run | 100% | 100% |
| Their p99, ms (goal 700) | 519, 519, 492 | 525, 534, 481 |
| Neighbors' p99 over their usual (goal 1.5) | **1.52**, **1.58**, 1.14 | **2.12**, **1.54**, 1.21 |
| Neighbors' failed lookups, of about 2,100 | 1, 0, 0 | 0, 0, 0 |
| Slowdown p99 | 1.07, 1.08, 1.08 | 1.13, 1.09, 1.10 |
| Send ratio (goal 1.15) | **1.24, 1.22, 1.25** | **1.25, 1.22, 1.23** |
| MB saved by uploads | 930, 846, 958 | 943, 926, 1,026 |

### Harder loads

One machine, seeds 1 to 3, no 1 GB file, and 48 to 112 s measured. No run had a violation; the end of the runs cut off one download in each scenario.

| Scenario; commit | p50 at worst | p99 | Goal |
|---|---|---|---|
| `peak-diverse`; 3e52eda | 1.03 | 1.67, 1.69, 1.63 | 2 |
| `peak-disks`; 4cfb30a. At seed 1 the host withheld 800 CPU-seconds | 1.04 | **1.54**, 1.16, 1.11 | 1.5 |
| `peak-heavy-4x`, with seed 4711 for 1; eba5bee | 1.07 | 1.15, 1.13, 1.13 | 1.5 |

In `peak` at 9e86241, the lookup p99 was at worst 457 ms for new readers (goal 500), and 413 ms for old versions (goal 900).

### On several machines

With `--hosts` and 115 to 180 s measured, which is 1,000 to 1,700 downloads. In runs of 3e52eda, up to 8% of the reads
are left out because the setup had not uploaded their files, and the emulator [reordered packets](reordering.md).

| Scenario; commit | Seeds | Slowdown p50 at worst | p99 | Goal | 1 GB files at worst (goal 2) |
|---|---|---|---|---|---|
| `peak-cold`, 55 s; 3e52eda | 1, 2, 3 | 1.05 | 1.12, 1.18, 1.13 | 1.12 / 1.2 | |
| `peak-heavy`; 3e52eda | 4711, 1, 2 | 1.07 | 1.20, 1.27, 1.18 | 1.15 / 1.3 | |
| `peak-heavy-4x`; 3e52eda | 4711, 1, 2 | 1.11 | **1.52**, 1.41, 1.31 | p99 1.5 | not uploaded, 1.15, 1.09 |
| The same with 10 videos (`video`); 53cbbab | 4711 | 1.06 | 1.13 | p99 1.5 | 1.11 |
| `peak-heavy-5x`; 53cbbab | 4711, 1, 2 | 1.64 | **2.38**, 1.90, 1.24 | p99 2 | **cut off**, **2.12**, 1.25 |
| The same on 1,000 nodes; 3e52eda | 1 | 1.33 | **2.15**, and 4 of 5,921 cut off | p99 2 | not uploaded |
| `provider-failure`, 60 s; 3e52eda | 1 | 1.06 | 1.25, and 1 of 486 cut off | p99 1.5 | |

No download timed out in these runs, and send ratios were 1.06 to 1.17.

- No video stalled, and the slowest first byte took 0.94 s. At 5 times the load, rented uplinks are 77 to 84% used on average, and up to 99%.
- `peak-surge` (4814e90): none of 2,017 downloads timed out. The surge had a slowdown of 2.31 / 5.53, and its backlog ended 135 s after it.
- `old-builds` (3e52eda): the lookup p99 of versions 1, 2 and 3 is 1.01, 0.82 and 0.93 times that without old nodes (goal 1.5).

## 25,000 nodes

`drill-target` without its failure phase, seed 4711, commit 4b681f1, on 180 machines that were 52% busy. Their network added 5 ms to a round trip at the median and
467 ms at p99, so the p99 is partly theirs. [The journal](where-the-time-goes.md) has the commands, and where the time goes.

| Readers in `peak` | Downloads; timeouts | Slowdown p50 / p99 | Goal |
|---|---|---|---|
| All | 6,128; **20** | **1.49 / 18.3** | 1.15 / 1.8 |
| 50 Mbit/s | 1,025; 0 | 1.05 / **1.42** | p99 1.2 |
| 300 Mbit/s | 2,350; 8 | 1.25 / 12.6 | |
| 1,000 Mbit/s | 2,753; 12 | 2.52 / 21.9 | |

That is a5fea08; [later changes](dial-budget.md) have not run at this size. The send ratio was 1.22. The whole run had **41** timeouts that count as `lost_after_ack`, and no other violation.

## 20,000 nodes

`drill` at the full load, seed 4711, commit 7b3324c, on 160 machines. At 130 s, 16 machines lost power and 16 were cut off, for 66 s.
Their own clients are left out meanwhile.

**The machines limited this run.** From 60 s on they were 66% busy, and their network added 27 ms to a round trip at the median and 217 ms at p99.

| Phase (seconds) | Figure | Result | Goal |
|---|---|---|---|
| `peak` (60:100) | Slowdown p50 / p99 of 6,109 downloads; success | 1.08 / **1.57**; 100% | 1.12 / 1.2; 99.9% |
| | Lookup p50 / p99 of version 3 | **111 / 442** ms | 70 / 300 |
| | Its p99 for new readers; for versions 1 and 2 | **680**; 841 and 725 ms | 500; 900 |
| `hot-key` (60:120) | Success; p99; neighbors' p99 over their usual | 100%; 629 ms; **1.55** | 99.9%; 700; 1.5 |
| `peak-failure` (130:190) | Slowdown of 7,330 downloads, 153 of which had a chunk with no live signer; success | 1.08 / **1.62**; 100% | p99 1.5; 99.99% |
| | Refused file uploads; failed additions of names | 0; **17** | 0 |
| `flash-crowd` (20:35), 37% busy | Slowdown of 2,000 readers; send ratio | 2.27 / **3.61**; **1.52** | p99 2; 1.3 |
| Catalog (60:190) | `network health` | 28 s | 60 s |
| Whole run | Violations | **6** `lost_after_ack`: 3 timeouts, and 3 from one panic of a client | 0 |

The journal has the [causes](full-scale.md), and the [commands and further misses](where-the-time-goes.md#the-earlier-run-on-20000-nodes). `small-machines` has not run on 1,000 machines.

## Hot content

1,000 nodes and each scenario's own timing. Every request for the hot content got its bytes.

| Scenario | Commit; machines | Slowdown p99 (goal 2) | Send ratio at worst (goal 1.3) |
|---|---|---|---|
| `flash-crowd`, seeds 4711, 1, 2 | 3e52eda; 8 | 1.78, 1.81, 1.70 | 1.25 |
| `flash-crowd-defaults` | 3e52eda; 5 | 1.79 | 1.26 |
| `flash-crowd-diverse` | 7b3324c; 1 | 1.98, 1.76, 1.67; **2.21** with 6 ms of jitter | 1.25 |
| `long-crowd` | 7b3324c; 1 | 1.32, 1.15, 1.18 | 1.19 |
| `long-crowd-full` | 7b3324c; 1 | 1.25, 1.23, 1.28 | 1.19 |
| `long-crowd-defaults` | 7b3324c; 1 | 1.30, 1.17, 1.30 | 1.18 |
| `long-crowd-diverse` | 7b3324c; 1 | 1.86, 1.52, 1.55 | 1.22 |
| `flash-crowd` with 2,000 readers on 5,000 nodes, seed 59 | 754dd91; 36 | **2.45** | 1.28 |
| `large-crowd`: 100 readers of 1 GB | 3e52eda; 5 | 1.09 | 1.12 |

| 5,000 requests a second | Commit; machines | p99, ms (goal 700) | Neighbors' p99 over their usual (goal 1.5) |
|---|---|---|---|
| `hot-key` | 754dd91; 12 | 577 | 1.27 |
| The same for 40 s, with a third of `peak`, seeds 1 to 3 | f42f62e; 1 | 521, 556, 512 | 1.40, **1.56**, **2.10** |
| `hot-key-defaults` | 754dd91; 12 | **702** | **2.19** |
| `hot-key-diverse` | 754dd91; 12 | 591 | **1.64** |
| `hot-key-failing` | 3e52eda; 11 | 697 | **4.2**, which includes the paused nodes |
| `hot-key-gateways` | 3e52eda; 11 | 407 | 1.32 |

The runs of 40 s had a send ratio of 1.42. The highest rate tried, 50,000 a second for 7 s, has a p99 of 616 ms (goal 1 s). That run was virtual, with 5% new sessions instead of 25%.

## Faults

`lumen-lab run scenarios/NAME.toml --seed N` at 3e52eda, two at a time on 8 cores. A timeout while no signer of a chunk is reachable is no violation.

| Scenario | Seeds | Timeouts | Refused uploads | Send ratio at worst | Violations |
|---|---|---|---|---|---|
| `signer-failure`, `power-loss`, `stale-disk`, `spillover`, `partition`, `rollback` | 3 each | 0 | 0 | 1.25 | 0 |
| `long-partition` | 2 | 59, 77 | 7, 0 | 1.40 | 0 |
| `two-step-partition` | 2 | 69, 81 | 0, 52 | 1.36 | 0 |
| `mass-loss`, whose files are too small for parity | 3 | 7, 0, 0 | 0 | 1.23 | 0 |
| `overload` | 3 | 0 | 0 | **1.53** | 0 |
| `absent-key`: 100% not-found within 2 s (goal 99%) | 3 | 0 | | 1.26 | 0 |
| `growth`, also on 3 cores | 3 each | 0 | 0 | 1.28 | 0 |
| `growth` on 2 cores, where 44 to 74 of 100 drains end within the run | 3 | 0, **11**, 0 | 0 | 1.27 | 0, **11**, 0 |

With the present [rule for not-found](../docs/reading.md#not-found-and-timeouts), `absent-key` at seed 1 on 4 cores denies only **97.6%** within 2 s, and the slowest after 9 s.

`turnover` (virtual, before ebd93f6) loses no chunk. Its records, memory and traffic drift by under 3% (goal 10%).

### One hour

`soak` at 914fb61: 200 nodes on two machines, with churn, periodic faults, and real disks that filled between minutes 18 and 32. All 5,452 downloads succeeded,
at 1.03 / 1.08, with no violation. From minutes 10-20 to 50-60, p99 changed by a factor of 0.98, requests per chunk by 1.00 and memory by 0.96.

![Slowdown, requests per chunk and memory during the hour](soak.svg)

## Links

| Figure | Result | Goal | First release |
|---|---|---|---|
| `lossy-transfer`: goodput; send ratio | 93.9%; 1.08 | 90%; 1.10 | 92.1%; 1.08 |
| The transport's sweep (virtual): worst goodput; worst queue p95; smallest share of Cubic | **90%**; 29 ms; 0.15 | As before | 91-94%; 36-60 ms; 0.12-0.15 |
| Links with a send ratio above 1.5 (virtual; `go test ./internal/download -run AnyLink -sweep`) | **4 of 240**, before a fix that was checked on 72; **0 to 3 of 30** with long bursts, at worst 1.62 | 0 | |

### Other systems

Unmodified binaries in network namespaces: 300 hosts with downlinks of 1,000 Mbit/s, 3% loss and 60 downloads of 20 MB, on one machine of 32 cores. It is one run of
each, with Lumen at a5fea08. The drivers are not in this repository.

| | libtorrent, tuned, over TCP BBR | Lumen | Lumen's lead | Goal |
|---|---|---|---|---|
| Seconds, p50 / slowest | 4.6 / 14.3 | 1.1 / 2.4 | **4.2 / 6.0** times | 6 / 10 |

Both send 1.13 bytes for each one delivered. go-libp2p was compared only [with the first release](first-release-benchmarks.md).

## Parity, repair and the catalog

| Figure, with its method | Result | Goal |
|---|---|---|
| [1 GB files readable after a loss of 40%](parity.md), over 10,000 sampled failures | 99.7% on 1,000 nodes, 99.4% on 200 | 99% |
| 1 GB uploads saved after such a loss | 10 of 10 | 90% |
| [Speed of `repair`](repair-speed.md) over the first release's, with 6 GB; with 3 GB | 6.4, 5.1, 5.0; 5.8, **4.9**, 6.6 | 5 |
| Change of p99 in `peak-repair`, of about 250 downloads | 0.00, −0.04, +0.02; **+0.21** on a host that was 91% busy | 0.05 |
| [Publishing a name; resolving one](catalog.md), p50 on 60 idle nodes (virtual) | **0.94**; 0.12 s | 0.8; 0.3 s |
| Listing 600,000 entries from 5 nodes on a busy machine; its memory | **43,000 to 78,000** a second; 107 MB | 100,000; bounded |

## One node

At the archive's density ([methods](density.md)), among 60 to 130 nodes.

| Figure | Result | Goal |
|---|---|---|
| Idle memory; that of a voter for 60 million keys | 15-19 MB; **27-38**, and once **69** | 30 MB |
| Idle traffic sent / received with 15,000 chunks; with 10,000 and as many records | **9.7 / 8.8**; 4.5 / 3.5 kB/s | 5 kB/s |
| Start until serving on the disks of `peak-disks`, at worst; slowdown there | 6.1 s; 1.04 / 1.07 | 10 s; p99 1.5 |
