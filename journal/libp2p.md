# Comparing with go-libp2p

## Problem

The goal is a p99 three times lower than that of go-libp2p's DHT with Bitswap, at its best settings.
A comparison is only worth having if the other side is well tuned, so `bench/libp2p` replays a
testbed trace with every doubt resolved in libp2p's favor; `bench/README.md` lists the differences.
Versions: go-libp2p 0.55.0, go-libp2p-kad-dht 0.43.1, boxo 0.43.0.

All runs are seed 1, once each, on a 32-core VM that other work shared. Lateness is the emulator's
p99. With 30 or 119 downloads, p99 is the worst or the second worst.

## Size

With 300 storage nodes the setup took 90 s, the process reached 33 GB, and the run did not end within
its 200 s limit. The comparison uses 200, of which 140 are reachable. Tables then hold half of the
network and Bitswap's broadcast reaches much of it, which flatters libp2p.

## Tuning

100 nodes, no loss, 30 downloads, five runs side by side. All have a provider search delay of 10 ms
and 64 workers. All but the first have readers that do not serve.

| Settings | Slowdown p50 / p90 | Failed | Lookup p50 / p99 ms | Send ratio | Lateness ms |
|---|---|---|---|---|---|
| Accelerated client, whole files, 256 KiB blocks | 1.29 / 1.47 | 0 | 134 / 634 | 1.25 | 10 |
| The same, 64 KiB blocks | 1.42 / 1.74 | 1 | 144 / 432 | 1.31 | 12 |
| Accelerated, 4 MiB pieces, 64 KiB blocks | 2.91 / failed | 10 | 227 / 1,591 | 2.52 | 117 (short of CPU) |
| Standard client, 900 connections, 64 KiB blocks | 1.48 / 2.55 | 1 | 167 / 2,262 | 1.32 | 10 |
| The same, 16 MiB pieces | 1.71 / 2.91 | 2 | 180 / 2,414 | 1.70 | 22 |

The wrong guess was that spreading a file in pieces, as Lumen does, would be libp2p's best layout.
Without loss, whole files on five holders win: each piece needs its own session, search and
broadcast. With loss, pieces win, because each QUIC connection carries only about 1 Mbit/s and pieces
open more of them.

## Result

`bench/libp2p/peak.toml`: 119 downloads, about 900 lookups by running readers and 280 by new ones.
Tuned is the first row above. A download fails after 20 ideal times, or 120 s after the measured
interval. Lumen is commit 685296b; its running-reader lookups are the 570 or so of version 3.

| Loss | System | Slowdown p50 / p99 | Failed | Lookup p50 / p99 ms | New reader p50 / p99 ms | Send ratio | Lateness ms |
|---|---|---|---|---|---|---|---|
| 0% | libp2p, default | 1.82 / 3.65 | 0 | 1,197 / 1,919 | 1,368 / 2,155 | 1.43 | 5 |
| 0% | libp2p, tuned | 1.67 / 5.37 | 0 | 226 / 1,505 | 387 / 1,301 | 1.51 | 6 |
| 0% | Lumen | 1.33 / 2.32 | 0 | 103 / 371 | 198 / 818 | 1.70 | 62 |
| 3% | libp2p, default | failed | 109 | 1,247 / 2,241 | 1,419 / 2,468 | 6.66 | 6 |
| 3% | libp2p, tuned | failed | 62 | 229 / 1,490 | 384 / failed | 3.07 | 10 |
| 3% | libp2p, tuned, 8 MiB pieces | 9.48 / failed | 16 | 277 / 2,024 | 464 / 1,986 | 1.92 | 36 |
| 3% | Lumen | 1.25 / 1.98 | 0 | 93 / 320 | 188 / 669 | 1.57 | 40 |

At 3% loss the download result mostly measures NewReno; TCP with BBR would do far better, and the
emulator cannot carry it. Without loss, Lumen's download p99 is only 1.6 times lower than libp2p's
best, and it sends more bytes. Both of Lumen's runs were on a host 85% busy.

## Alternately, on a machine of their own

At 345d800; [first-release-benchmarks](first-release-benchmarks.md) has the figures. Without loss, libp2p was as before within 18%, so the busy host had not been its
problem. Its two runs with loss met a hypervisor that withheld much CPU: the accelerated client did not finish its crawl, and the run
with pieces dropped 23,524 packets outside the links. The first two rows with loss there are still those of the table above.

Against libtorrent, Lumen's worst of 60 was 3.1 s at 44fa074, and is 3.6 to 3.8 s. The driver is a new one, so we do not know whether
that is the code. A similar workload in the testbed, in virtual time, had a worst of 2.9 s.
