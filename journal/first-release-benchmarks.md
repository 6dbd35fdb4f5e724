# Benchmarks of the first release

Each goal beside its current figure. **Bold** figures miss their goal. [testbed.md](../docs/testbed.md) defines
the scenarios and metrics, and [journal/](.) has earlier runs and what was tried.

- **Slowdown** is a download's time over the time that the reader's own link needs, plus 4 round trips.
  A failure counts as infinite.
- **Send ratio** is the IP bytes sent for downloads over verified bytes delivered. Its **bound** also
  charges downloads with the overhead of uploads and with all maintenance. The baseline has only the bound.
- Links and NAT are emulated. Nodes are real processes on real UDP sockets, with their data on tmpfs,
  unless a figure says **virtual time**. Those runs had the cryptography stubbed out to run faster.
- The **large machine** is a virtual machine with 32 AMD EPYC cores. **Small machines** have 4 to 8 slower
  cores each, and their traffic crosses a tunnel, whose delay adds to the emulated one.
- A cell with three figures has seeds 1, 2 and 3.

## `peak`: 1,000 nodes

100 downloads in progress and 15 uploaders, with 3% loss, 30% strict NAT, 40% old builds and churn; about
1,400 downloads a run, on the large machine. `peak` is of 50fedc3, `peak-cold` of f784738, and `peak-failure` of 9372f2c.

```sh
lumen-lab run scenarios/peak.toml --seed N --work-dir /dev/shm
```

| Figure | Goal | `peak` | `peak-cold` |
|---|---|---|---|
| Slowdown p50 | 1.2 | 1.08, 1.09, 1.09 | 1.08, 1.09, 1.09 |
| Slowdown p99 | 1.5 | 1.16, 1.17, 1.18 | 1.15, 1.18, 1.24 |
| Success | 99.9% | 100, 100, 100% | 100, 100, 100% |
| Send ratio | 1.2 | 1.13, 1.13, 1.13 | 1.12, 1.13, 1.13 |
| Its bound | | 1.15, 1.15, 1.15 | 1.15, 1.15, 1.15 |
| Lookup p50, version 3 | 100 ms | 63, 64, 62 | 64, 63, 61 |
| Lookup p99, version 3 | 400 ms | 278, 305, 295 | 287, 323, 306 |
| Lookup p99, new reader | 900 ms | 508, 554, 479 | 514, 533, 486 |
| Lookup p99, worse of versions 1 and 2 | 900 ms | 498, 601, 532 | 560, 488, 611 |
| Uploads, share of the uplink | 70% | 79, 82, 78% | 73, 78, 72% |
| Violations | 0 | 0, 0, 0 | 0, 0, 0 |
| Host CPU | 85% | 54, 53, 56% | 51, 53, 49% |

Both had the machine to themselves. On a host that withheld much CPU, an earlier `peak` missed two goals, with a lookup p50 of
**104 ms** and uploads at **69%**. `peak-failure`, `hot-key` and `flash-crowd` ran beside light other work.

**Against the baseline** (d3ac5a7: version 1 only, no caches), alternately on that machine. The baseline needs more CPU, so this is
`peak` on 300 nodes, with about 290 downloads a run, whose p99 is the third or fourth worst
([command](baseline.md#against-the-current-code)). All succeeded.

| Figure | 6b0292d | Baseline |
|---|---|---|
| Slowdown p50 | 1.08, 1.08, 1.07 | 1.10, 1.10, 1.11 |
| Slowdown p99 | 1.14, 1.15, 1.16 | 1.24, 2.02, 2.47 |
| Lookup p50 / p99, ms | 59 / 245, 56 / 249, 57 / 252 | 105 / 411, 115 / 574, 110 / 464 |
| Send ratio's bound | 1.17, 1.18, 1.15 | 1.17, 1.21, 1.18 |
| Uploads, share of the uplink | 82, 79, 78% | 11, 12, 13% |
| Host CPU | 18, 20, 16% | 29, 47, 29% |

| `peak-failure`: 20% of the nodes crash | Goal | Result |
|---|---|---|
| Downloads in the next 60 s whose every chunk had a live holder; all succeeded | | 462, 482, 459 |
| Their slowdown p50 | | 1.10, 1.11, 1.10 |
| Their slowdown p99, the fifth worst | 2.5 | 1.30, **3.39**, 1.82 |
| Other downloads; of those, failed | | 16, 0, 9; 16, 0, 7 |
| Send ratio | 1.5 | 1.12, 1.13, 1.14 |
| Uploads that ended; of those, refused | | 51, 29, 42; 1, 0, 0 |
| Violations | 0 | 0, 0, 0 |

The slowest downloads wait for a chunk whose live holders are few and slow. The first copy has to pass through
them, which takes 34 s at 1 Mbit/s.

**`old-builds`** against `old-builds-reference`, which has no old storage nodes: 1,000 nodes at 345d800, alternately on the large machine.

| Lookup p99 with 40% old nodes, over that with none | Goal | Version 3 | Version 2 | Version 1 | New reader |
|---|---|---|---|---|---|
| Worst of 3 seeds | 1.5 | 1.04 | 1.06 | 1.11 | 1.02 |

No node received a message that it could not decode. In the control run, in virtual time on 300 nodes, about 580 did.

## 10,000 and 20,000 nodes

Single runs at seed 1 on 200 small machines, with unscaled links and files. None had a violation. **All predate the current rules for crowds,
retries and takeovers.** Only one had the full load on 20,000 nodes. That run also predates [the fix](link-estimates.md) for its
growing slowdown; the other two have either the full size or the full load per node. No run had 1,000 machines.

| `peak` | Goal | 20,000 nodes, **a third of the load** | 10,000 nodes, full load per node | 20,000 nodes, full load, **older code** |
|---|---|---|---|---|
| Commit; cores, busy | | 6b0292d; 800, 45% | 6b0292d; 800, 50% | c8e03ef; 1,600, 52% |
| Downloads a second; uploaders | | 51; 100 | 76; 150 | 152; 300 |
| Seconds measured; downloads | | 40; 2,023 | 30; 1,788 | 30; 4,551 |
| Left out: too large to end before the run | | 11 | 454 | 82 (from p99) |
| Slowdown p50 / p99; the others all succeeded | 1.2 / 1.5 | 1.09 / 1.22 | 1.09 / 1.22 | **1.26 / 2.36** |
| Lookup p50 / p99 in ms, version 3 (samples) | 100 / 400 | **106 / 417** (1,272) | 75 / 316 (688) | **107** / 342 (1,385) |
| Lookup p99: new reader, version 1, version 2 | 900 | 676, 755, 649 | 654, 666, 709 | 690, 668, 807 |
| Send ratio (bound) | 1.2 | 1.16 (1.20) | 1.18 (1.20) | **1.27** (1.32) |
| Uploads, share of the uplink | 70% | 75% | 76% | **47%** |
| Anonymous memory in MB, median / most | | 22 / 198 | 25 / 172 | 30 / 199 |

```sh
lumen-lab run scenarios/drill.toml --hosts ... --setup-time 130s --set downloads.rate=50.7 --set uploads.uploader_count=100 \
    --set catalog.size=26GB --set catalog.seeder_count=1000 --set timing.settle=12s --set lookups.rate=70
lumen-lab report result-*.gz --cut-off ... --interval 60:100 --headroom 2.5
lumen-lab run scenarios/peak-half.toml --hosts ... --setup-time 70s    # interrupted at 83 s
lumen-lab report result-*.gz --interval 25:55 --headroom 2.5
```

The first run's other phases, at a third of the load unless noted; it was interrupted at 218 s:

| Phase (`--interval`) | Figure | Result | Goal |
|---|---|---|---|
| `peak-failure` (129.1:189.1): 20 machines lose power and 20 are cut off, for 70 s | Slowdown p50 / p99 of 2,088 downloads with live holders; all succeeded | 1.10 / 1.65 | p99 2.5 |
| | Other downloads; of those, failed | 15; 9 | |
| | Lookup p50 / p99; send ratio | 122 / 660 ms; 1.22 | send ratio 1.5 |
| `hot-key` (60:120), the full 5,000 requests/s for 20 s | Got the bytes; p99 after 5 s | 100%; 546 ms | 99.9%; 1,000 ms |
| | p99 of other keys on the same nodes, over their usual | 0.84 | 1.5 |
| `flash-crowd` (20:48, `--label crowd`), all 2,000 readers | Slowdown p50 / p99; all succeeded | 3.39 / **5.29** | p99 3 |
| | Send ratio, inflated by the load that starts at 35 s | **1.53** | 1.3 |
| 1 GB file, through all phases | Slowdown of the 8 readers whose own machine stayed up | 1.11 to 1.18 | |

- `peak-failure` leaves out 694 downloads and lookups by machines that were themselves cut off, and 384 downloads too large to end before the run.
- The crowd's throughput took 12 s to reach 46 Gbit/s. [The current code](#hot-keys) has run 2,000 readers only in virtual time.
- Lookups took 1.25 round trips, against 1.08 in the second run. The probable cause is the setup, in which uploaders that were
  short of CPU chose other holders than readers predict. On four machines it overran, so the report omits the 1 GB reads; their
  figures are from the history.
- **Uploads were refused** where 9 of a key's 20 owners left together: 17 of the 124 that ended after the failure, and 5 of 186 in the
  second run, where churn removes a fifth of the home nodes at the start. [It now takes 11](../docs/maintenance.md#what-happens-when), which is 18 times rarer (computed).

### Scaling

`idle` and `density-full` on small machines that were 19 to 31% busy, measured from 70 to 130 s with about 40 lookups a second, and as
many again in the dense range. Single runs, at a6d3d1f and, for 20,000 nodes, at 6b0292d.

| Nodes | 1,000 | 5,000 | 20,000 | 50,000 | 200,000 |
|---|---|---|---|---|---|
| Machines, cores | 2, 12 | 8, 56 | 200, 800 | | |
| Lookup by version 3, p50 / p99 in ms (samples) | 57 / 318 (1,173) | 57 / 283 (880) | 60 / 269 (1,119) | | |
| Its round trips | 1.14 | 1.07 | 1.16 | | |
| Lookup p99, new reader | 523 | 523 | 650 | | |
| Mean kB/s of a node, sent / received | 2.0 / 1.6 | 2.2 / 1.9 | 2.5 / 2.2 | | |
| Median anonymous memory, MB | 8.4 | 9.1 | 16.8 | | |
| **Simulation** without queues: p50 / p99; round trips | 44 / 230; 1.03 | 44 / 226; 1.02 | 44 / 226; 1.02 | **138 / 448**; 1.65 | **138 / 474**; 1.77 |

The simulation is `go test ./internal/lookup -simulate -run SimulateScale -v`. Beyond about 34,000 nodes a table is a
sample, and a lookup takes a second round trip.

## Hot keys

1,000 nodes at 9372f2c on the large machine, run like `peak`. No run had a violation.

| Scenario | Figure | Result | Goal |
|---|---|---|---|
| `hot-key` (host 50-64% busy) | Of 300,000 requests, answered and got the bytes | 100, 100, 100% | 99.9% |
| | p99 after the first 5 s | 495, 513, 491 ms | 1,000 ms |
| | p99 in the first 5 s | 1.3, 5.6, 1.5 s | |
| | p99 of other keys on the same nodes, over their usual | 0.98, 0.98, 0.94 | 1.5 |
| `flash-crowd` (host 50-57% busy) | Finished | 300, 300, 300 | 300 |
| | Slowdown p50 | 1.12, 1.11, 1.16 | |
| | Slowdown p99 | 1.70, 1.70, 1.76 | 3 |
| | Send ratio (bound 1.24, 1.24, 1.25) | 1.23, 1.23, 1.24 | 1.3 |

![Requests and bytes per second at the busiest storage nodes in hot-key, seed 1](hot-key.svg)

In this run at c8e03ef, the hot key is requested from 60 s to 120 s. The load on its holders peaks after 3 s, and has spread after 6 s.
The neighbors' p99 includes those seconds.

The variants are single runs in virtual time, without other downloads ([commands](hot-keys.md)). The first two are of 2c1ec02,
on 900 nodes of which 90% are rented, in a build that does not compare the readers' output. The others are older, on 200 to 300 nodes.

| Variant | Result |
|---|---|
| 2,000 readers in 10 s | Slowdown p50 1.23, p99 2.42; send ratio 1.26. At 345d800: 3.48, **5.84**; **1.33** |
| 800 readers in 4 s | Slowdown p99 2.23; send ratio **1.38** |
| `hot-key-control` | Under 10 requests served a second, while retries reach 340,000 a second |
| 15,000 requests/s, 2% new sessions | 100%; p99 283 ms |
| 50,000 requests/s, 1% new sessions | 100%; p50 83 ms; p99 **1,929 ms**, since the first backlog lasts 9 s. No higher rate was run. |
| `hot-key-departures`: 4 signers crash, then the fifth, then the readers exit | 100%; p99 at most 420 ms |
| `hot-key-moving`: three keys at once, then demand moves | 100%; p99 at most 445 ms |
| `flash-crowd-exit`: readers exit as they finish | Slowdown p99 2.18; of later readers 1.17 |
| Caches and their records, 3 minutes after a crowd (100 nodes) | From 100 MB and 300 to 0 |
| What spreading costs `peak` (two seeds) | Send ratio +0.006 to +0.009; p99 no worse |

## Against other systems

Lumen 345d800 ran alternately with the other system on the large machine, which ran nothing else, unless noted.

**go-libp2p's DHT with Bitswap**, over QUIC; goal: 3 times lower p99. 200 nodes and about 120 downloads, so p99 is the
second worst. libp2p has one run a row ([commands](../bench/README.md)).

| Loss | System | Slowdown p50 / p99 | Failed | Lookup ms p50 / p99 | New reader ms p50 / p99 | Send ratio |
|---|---|---|---|---|---|---|
| 3% | libp2p, default\* | failed | 109 | 1,247 / 2,241 | 1,419 / 2,468 | 6.66 |
| 3% | libp2p, accelerated client\* | failed | 62 | 229 / 1,490 | 384 / failed | 3.07 |
| 3% | libp2p, accelerated client, 8 MiB pieces\* | 8.54 / failed | 12 | 304 / 1,983 | 506 / 2,355 | 1.80 |
| 0% | libp2p, default | 1.80 / 4.29 | 0 | 1,186 / 1,842 | 1,340 / 2,145 | 1.38 |
| 0% | libp2p, accelerated client | 1.65 / 5.33 | 0 | 198 / 1,589 | 340 / 1,274 | 1.47 |
| 3% | Lumen, the worst of 4 seeds | 1.07 / 1.16 | 0 | 61 / 248 | 148 / 525 | 1.17 |

\* Other work took much of the CPU, which favors Lumen.

QUIC's controller collapses under loss, so libp2p is also shown without it. Against libp2p's best figure
in any row, Lumen's p99 is 3.7 times lower for downloads (3.1 against an earlier run of libp2p), 6.0 times for lookups, and
**2.4** times for new readers' lookups.

**libtorrent and Kubo**; goal: p50 1.8 times and p99 4 times lower than libtorrent's reference figures
of 4.5 s and 17.3 s. Unmodified binaries in network namespaces: 300 hosts, 3% loss, 60 files of 20 MB, 20 readers at
once. p99 is the worst of 60, or of 20 with paused nodes. The drivers are not in this repository.

| System | Fetch s, p50 | p99 | p99 with 20% of nodes paused | Lookup ms p50 / p99, worst seed | Send ratio, worst seed |
|---|---|---|---|---|---|
| Lumen, `lumen cat` through a local node | 2.19, 2.04, 2.26 | 3.76, 3.63, 3.59 | 5.0, 3.9, 3.1 | 76 / 261 | 1.15 |
| libtorrent 2.0.8, TCP BBR | 4.89, 4.32, 4.43 | 26.9, 9.8, 9.5 | 13.8, 11.8, 9.3 | 59 / 322 | 1.16 |
| Kubo 0.40.1, TCP BBR; one run on a busy host | 8.7 | 22.9 | 41.4 | 56 / 905 | 1.46 |

Lumen's worst seed is 2.0 and 4.6 times lower than the reference. Seed by seed against libtorrent here, p50 is 2.0 to 2.2 times lower, and
p99 7.1, **2.7** and **2.6** times. The host was 21-26% busy with Lumen, and 11% with libtorrent. Lumen's lookup ends on
verified bytes and includes starting the command; the others' end on a provider's name. Lumen spreads a file's chunks over up to 25
holders, and the others have 5 per file.

## Transport

`lumen-lab run scenarios/lossy-transfer.toml`: 1 GB at 100 Mbit/s, 100 ms and 3% loss, on the large machine.

| | Goodput | Send ratio | Received twice |
|---|---|---|---|
| Goal | 90% | 1.10 | 0.5% |
| 6b7c8f7, seeds 1, 2, 3 | 92.1, 92.0, 92.1% | 1.084, 1.084, 1.083 | 0.13, 0.10, 0.09% |
| Baseline, seed 1 | 92.9% | 1.084 | 0.05% |
| `lossy-transfer-control`: cumulative ACKs and Reno, 20 MB | 4.3% | 1.45 | 32% |

The next figures run the real endpoint over emulated links in virtual time, so they do not depend on
hardware: `go test ./internal/transport -v -sweep -run Sweep -seed 1`. From the third row on they are of df39ecf. The first
two rows and the rest of this section are of 6a8a297 or earlier.

| Measurement | Result | Goal |
|---|---|---|
| 100 Mbit/s, 100 ms, 3% loss (3 seeds) | 93.1% of the link; send ratio 1.077 | 90%; 1.10 |
| One early packet and 3 of its retransmissions dropped from 4 MiB | 4 packets resent; 810 ms against 809 | only that data |
| 96 cells: 5 to 1,000 Mbit/s, 10 to 400 ms, 0 to 10% loss, burst loss, reordering, jitter, ACK loss, queues of 5 ms and 1 s, a policer, smaller MTUs | median 96.0% of the loss-adjusted rate; worst cell 93.1% (89.8% in three earlier seeds) | 85% |
| 4 MiB on a new session (1,000 transfers) | p50 0.66 s, p99 0.94 s; from a node that just restarted **0.79 s**, 1.07 s | 0.75 s, 1.2 s |
| Queue delay p95, one bulk session | at most 20 ms; **36-38 ms** at 5 Mbit/s and 400 ms with jitter or ACK loss | 30 ms |
| Queue delay p95, short flows to busy readers | 27 ms; **44 ms** when the holders are saturated, and up to **79 ms** on the slower uplinks | 30 ms |
| A competing Cubic flow's share of the link | 40-70% with 50 ms of queue or more; **16**-26% with 20 ms of queue at 100 ms RTT | 24% |
| 2, 10 and 40 senders into one 50 Mbit/s reader | 44.4-47.7 Mbit/s; send ratio 1.08 to 1.28 | no collapse |

Other libraries on that first link (`go test -C bench ./transfer -v -compare -trials 100`):

| Transport | 1 GB, Mbit/s (3 seeds) | 4 MiB p50 / p99 |
|---|---|---|
| Lumen | 92.8-92.9 | 0.66 / 0.94 s |
| quic-go with Hysteria's BBR | 87.5-87.8 | 1.19 / 1.51 s |
| quic-go 0.67 | 1.0-1.1 | 31.1 / 36.5 s |

In real time, with the unmodified binary:

| Measurement | Result | Goal |
|---|---|---|
| `lumen get` of 500 MB on that link, in network namespaces (large machine, 2 runs) | **89.0 and 88.1** Mbit/s; kernel TCP BBR 85.7 and 86.0 | 90 Mbit/s |
| Serving: a 400 MB `lumen get` on loopback, over the CPU time of its five holders | 2.6-3.4 Gbit/s per core; **1.4**-2.0 with twice as many runnable threads as cores | 2 Gbit/s |
| `lumen get` of 300 MB between two 2-core machines at MTU 1,500, shaped to that link (2 runs) | 91.9 and 90.3 Mbit/s | 90 Mbit/s |
| The same without shaping (3 runs) | 615-811 Mbit/s | |

## Faults

`lumen-lab run scenarios/NAME.toml --seed N` at df39ecf, ten at a time on 24 cores of the large machine, beside other work. All 30
runs had no violation.

| Scenario | Downloads | Succeeded | Uploads refused | Send ratio (limit 1.5) | Its bound |
|---|---|---|---|---|---|
| `signer-failure` | 212, 208, 243 | all | none | 1.21, 1.20, 1.19 | 1.24, 1.23, 1.23 |
| `power-loss` | 762, 802, 763 | all | 0, 3, 18 | 1.23, 1.26, 1.27 | 1.31, 1.37, 1.40 |
| `stale-disk` | 456, 492, 527 | all | none | 1.22, 1.20, 1.20 | 1.33, 1.30, 1.26 |
| `spillover` | 456, 458, 517 | all | 0, 0, 5 | 1.35, 1.38, 1.37 | 1.39, 1.43, 1.42 |
| `partition` | 463, 432, 491 | all | none | 1.25, 1.24, 1.24 | 1.31, 1.29, 1.28 |
| `long-partition` | 1,227, 1,102, 1,323 | 96.0, 98.9, 97.7% | 127, 221, 78 | 1.34, 1.31, 1.30 | 1.46, 1.49, 1.40 |
| `growth` | 1,326, 1,364, 1,323 | all | none | 1.29, 1.27, 1.27 | 1.50, 1.44, 1.45 |
| `rollback` | 456, 492, 527 | all | none | 1.23, 1.22, 1.21 | 1.29, 1.29, 1.27 |
| `overload` | 241, 252, 296 | all | none | 1.39, 1.43, 1.39 | 1.59, 1.79, 1.53 |
| `absent-key` | 135, 124, 141 | all | none | 1.25, 1.23, 1.23 | 1.25, 1.23, 1.23 |

The checker found the failed downloads of `long-partition` to be outside the promise. In an earlier run in virtual time, **four** that
were inside it missed their deadline, probably on one slow signer ([journal](catch-up.md#partitions-that-last)). In seed 3
of `growth`, **99** of 100 drains ended within the run. Every absent key returned not-found within 2 s (goal: 99%).

With too few cores for the whole network (under `taskset`), `peak-small` on 2 cores still completed every download at 173d609.
`growth` **violates the first promise**: 0 to 200 downloads time out on 3 cores, and 76 to 868 on 2, depending on the host's speed
([runs](retry-storms.md#growth-on-too-few-cores)).

## One node

The run of `density-full` on 20,000 nodes, above. A 32nd of the key space has the archive's density, so the network really stores
**1,876,294 keys** of 16 bytes, not 60 million. The 539 nodes that ran there had a mean of 16,153 chunks, and the reachable ones 634,000
provider records. 73 machines filled their disks late, which the report lists as setup errors.

```sh
lumen-lab run scenarios/density-full.toml --hosts ... --setup-time 85s --set timing.warm_up=70s --set timing.measure=60s \
    --set timing.settle=12s --set lookups.rate=40 --set faults.0.at=80s --set faults.0.spread=25s --set catalog.seeder_count=400
```

| Nodes and keys in the dense range | Result | Goal |
|---|---|---|
| Anonymous memory, median / p99 / most | 19 / **40** / **75** MB | 30 MB |
| Traffic in kB/s, sent / received, with lookups and restarts: mean; p99 | 3.8 / 3.5; **20 / 33** | 5 |
| Lookup p50 / p99 of 1,159 | 73 / 328 ms | 100 / 400 ms |
| Restart: opening the disk; until caught up. Median / worst of 25 | 0.35 / 0.62 s; 4.6 / 11.8 s | |
| One node with 1,000,000 chunks, on the large machine (`go test ./internal/repair -measure -run MeasureFootprint`) | 153-158 MB; starts in 8.4-11.5 s | |

A simulated year of churn, with 500 nodes and 10,000 sampled chunks
(`go test ./internal/repair -run YearOfChurn -simulate-year -timeout 30m`;
[the churn models](repair-policy.md)):

| Churn | Chunks lost, by seed | Without repair | A 1 GB file is unavailable | Repair traffic per node |
|---|---|---|---|---|
| peak | 0, 0, 0 | 273, 7, 582 | 0.05% | 10 kbit/s |
| daily | 0, 0, 0 | 1,985, 3,044, 2,740 | 0.007% | 22 kbit/s |
| hostile | 0, 6, 0 | 9,356, 9,241, 9,650 | 0.45% | 71 kbit/s |

## Commands, gateway and Go API

50 `lumen node` processes on loopback, at 6548b21, on the large machine when it was otherwise idle:
`TMPDIR=/dev/shm go test ./cmd/lumen -run '^$' -bench Devnet -benchtime 1x`, which needs 60 GB. Each command
and API client is a new reader. The first two columns are medians of 3 runs, and the third is one run.
Peak RSS is from an earlier 5 GB run.

| | 1 kB | 50,000 files of 1 kB | 5 GB | Peak RSS |
|---|---|---|---|---|
| `lumen put` | 41 ms | 1.02 s | 17.4 s | 164 MB |
| `lumen get` | 23 ms | 0.51 s | 18.1 s | 160 MB |
| `lumen get` through a local node | 20 ms | 0.48 s | 7.9 s | 113 MB, without the node |
| Gateway, including its start | **36 ms** | **1.11 s** | 8.9 s | not measured |
| `Client.GetPath` | 4.5 ms | 0.54 s | 9.1 s | 163 MB |
| `Client.FS`, in order | 4.6 ms | **1.51 s** | 9.0 s | 162 MB |

The goals are 200 MB of memory, and the gateway and the API within 10% of `get`. The 50,000 files take 40
fetches. The gateway and `Client.FS` have one consumer, and `tar -x` alone takes over 1 s for them; `Client.FS` has
since become a quarter faster (3 cores, 3 runs). The 5 GB `get` was probably slowed by the machine's first use of that
memory; at 1 GB, all methods are within the range of `get`'s own runs. On an emulated 50 Mbit/s link the gateway is 2-6% slower than `get`
(`go test ./internal/gateway -run CompareWithGet -v -compare 5`).

## The emulator

`go run -C bench ./calibrate`, on the large machine.

| Quantity | Configured | Measured |
|---|---|---|
| Rate | 50, 100, 1,000 Mbit/s | 50.00, 100.01, 1,000.4 |
| Loss | 3% | 2.996% |
| One-way delay at 400 Mbit/s | 50 ms | +1.6 ms at p50, +2.1 ms at p99 |
| 35 downloads of 20 MB, against a namespace emulator with the unmodified binary | | p50 4.53 s against 4.51 s |
