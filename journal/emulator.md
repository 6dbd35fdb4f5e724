# Link and disk emulator

## Problem

`peak` needs 1,000 node processes and about 100 readers on one 32-core machine, moving 500,000
packets/s over shaped, lossy links with NAT. It must run without root, and the same run must spread
over many machines.

## Options

| Option | Outcome |
|---|---|
| Network namespaces with a user-space forwarder on TUN devices | Needs root, and every packet costs a read and a write in a third process. Used only as the cross-check below. |
| One central relay process on UDP | Not built: it doubles the system calls, and all machines' traffic would pass through it. |
| Each process shapes its own hosts | Chosen. |

The sender computes when each datagram leaves its uplink and sends the whole train at once, as one
real datagram with relative delays. The receiver holds it. Queues are only a `busyUntil` time, so
competing traffic is simulated lazily and needs no timer. The owner's process index is part of an
emulated address, so no directory is distributed and a new reader is reachable at once. Hosts of one
process bypass the socket, which also gives the in-memory network for `testing/synctest`.

## Accuracy

`go run ./calibrate` in `bench/`, separate processes, 10 s, 100 ms RTT, one run each on a 32-core VM.
Delay is taken from the wall clock, which the emulator does not use.

| Quantity | Flags | Configured | Measured |
|---|---|---|---|
| One-way delay, isolated datagrams | `-offered 0.5 -train 1` | 50 ms | +0.22 ms p50, +0.56 ms p99 |
| One-way delay at 400 Mbit/s | `-offered 400 -loss 0.03` | 50 ms | +0.48 ms p50, +1.4 ms p99 |
| Loss | the same | 3% | 2.996% |
| Uplink | `-offered 150 -up 100` | 100 Mbit/s | 100.01 |
| Uplink | `-offered 1200 -up 1000 -train 38` | 1,000 Mbit/s | 1,000.4 |
| Downlink, ten senders | `-senders 10 -offered 10 -down 50` | 50 Mbit/s | 50.00 |
| Full queue | the last three | 100 ms | 100 (the histogram resolves 3%) |

### Against a kernel-path emulator

The unmodified `lumen` binary ran in network namespaces, on TUN devices shaped by an independent
emulator, while `lumen-lab` ran the same trace: 40 nodes at 20/50 Mbit/s, 100 ms RTT, 3% loss, and
35 downloads of 20 MB by new readers, half of them behind strict NAT. Other work kept the host 80% busy.

| Emulator | p50 | p90 | Worst | Send ratio | Lateness p99 |
|---|---|---|---|---|---|
| This one | 4.53 s | 5.17 s | 5.41 s | 1.18 | 34 ms |
| Namespaces | 4.51 s | 5.03 s | 5.19 s | 1.22 | 13 ms |

An earlier pair, of an earlier commit on a host with a load average above 100, disagreed: p50 6.0 s
against 5.2 s, and worst 25.6 s against 11.6 s, with lateness of 143 ms against 17 ms. The emulator
runs inside the nodes, so a starved host delays it as much as them. Check lateness before trusting a tail.

## CPU

The load is `-senders 1000 -receivers 100 -offered 5.5 -up 20 -down 60 -loss 0.03`: 503,000
packets/s. It is the worst case, because every sender is active and slow. Figures include the
senders' pacing and the start of 1,100 processes; other work shared the machine, and the same
configuration varied from 22.5 to 25.2 cores. Compare only within a series.

| Series | Change | Cores | Lateness p99 |
|---|---|---|---|
| 1 (10 s) | `GOMAXPROCS=1`, 1 ms tick, trains of 10 | 25.2 | 2.2 ms |
| | pacing only, nothing sent | 10.8 | |
| | `GOMAXPROCS=2` | 28.4 | 3.5 ms |
| | 2 ms tick | 23.8 | 2.4 ms |
| | trains of 2 | 31.8, saturated | 21 ms |
| 2 (6 s) | `GOMAXPROCS=1`, 1 ms tick, trains of 10 | 22.5 | 1.2 ms |
| | process start only | 1.8 | |
| | pacing only, `time.Sleep` | 8.5 | |
| | pacing only, timerfd | 4.1 | |
| | pacing with a timerfd | 21.1 | 1.3 ms |
| | timerfd, and each process pinned to one core | 16.3 | 1.2 ms |
| | timerfd, and `SCHED_BATCH` | 21.5 | 1.3 ms |
| | timerfd, 300 senders at 18 Mbit/s, 40 ms RTT | 18.8 | 1.2 ms |

No packet was dropped outside the links in any of them. The timerfd pacer, pinning and `SCHED_BATCH`
were temporary changes to the calibration program.

The wrong guess was that the cost is per packet, and that batching would leave most of the machine
to the nodes. One pair of processes costs 5.6 µs per packet in trains of 38, but 1,100 processes
cost 30 to 50 µs. The profile is flat: even trivial functions such as `pidleget` and `__fget_files`
take about 1% each, which points to cold caches on every wakeup. The cost is about 70 µs per wakeup of
a process, so the emulator itself takes 12 to 14 cores of this load, and only fewer wakeups help:

- The socket is outside Go's poller, and is watched only when no delivery is due within the shortest
  path delay. Kernel timestamps keep the delay exact.
- The alarm is a timerfd. An expiring Go timer made four context switches where a timerfd made one,
  and cost 146 µs against 49 µs.
- `lumen-lab run --pin-nodes` keeps each process's cache on one core.

[Later changes](cpu-per-packet.md) made `peak` fit. They align alarms to 1 ms, so the two one-way delays
above are now +0.75 ms p50, +1.7 ms p99 and +1.6 ms p50, +2.1 ms p99.

## A periodic sender defeated competing traffic

A sender at exactly the link rate got 100% of a link that it shared with an equal constant-rate
source, even with randomized gaps in that source. With a fixed drop-tail limit, each of its
datagrams arrives just as a slot becomes free. A paced transport would have looked aggressive for
the same reason. The limit now varies by four datagrams when there is competing traffic, and the
shares are equal.

## Paused processes

The real socket buffer holds megabytes, so a resumed process would receive seconds of old traffic.
Datagrams that are over 250 ms late may fill only 208 KiB, Linux's default buffer. The portable
driver (not Linux on amd64 or arm64) has no arrival timestamps and lacks this.

## Power loss

Buffering unsynced writes in memory would lose them on every SIGKILL, although a crashed process
does not lose what the kernel has. So writes go through, and an undo journal beside the data records
how to revert each one until its file or directory is synced. Hard links identify files across
renames. A sync commits only changes made before it started, and only when it ends, which exposes
errors in group commits. All unsynced changes are lost together; torn writes are not modeled.
