# CPU per packet with a thousand processes

## Problem

`peak` may cost 51 µs a packet to fit 85% of 32 cores. It cost 48 µs when nothing disturbed the
machine, and the least disturbance began a [collapse](cpu-overload.md) to 70 µs and more. A quarter of
it (250 nodes, 8 cores) made 100,000 context switches a second for 118,000 packets. The profile was flat,
with cache misses everywhere, so the aim was fewer wakeups.

## What each change gains

Each row removes one change from 023c647. The quarter-size run, 25 s measured, two runs each, while
other work used the machine's other cores.

| Without | µs a packet | Voluntary switches a second |
|---|---|---|
| (nothing removed) | 31.6, 31.3 | 28,000 |
| The transport's timer as the socket's alarm (`udp.AlarmConn`). A Go timer also wakes the runtime's monitor thread. | 35.8, 35.4 | 46,000 |
| Alarms on a 1 ms grid that all processes share | 34.7, 34.6 | 32,000 |
| 1 ms of timer slack, which prolongs the monitor thread's 20 µs sleeps | 35.7, 32.7 | 33,000 |
| Polling a stream once per lookahead instead of waking for each arrival | 32.3, 33.2 | 29,000 |

All four concern the testbed: on a real socket the transport still uses a Go timer. Two changes to the
product were not timed by themselves. Each ACK walked a linked list of up to 128 lost packets (2% of the
profile), which is now contiguous. Each call derived the peer's exchange key (2% of a reader), which is
now cached.

The grid costs accuracy: an isolated datagram is 0.75 ms late at the median, where it was 0.22 ms.

## Result

`peak` on an otherwise idle 32-core virtual machine, measured from 20 to 45 s, alternately. The later
commit also has other changes, such as less maintenance traffic. In each first run the hypervisor
withheld about 2 cores.

| Commit | Host CPU | Cores, storage + clients | µs a packet | Lateness p99 |
|---|---|---|---|---|
| d22c77d | 98% (collapsed), 84%, 84% | 23.2 + 10.8, 19.4 + 7.9, 19.3 + 8.0 | 98.8, 47.9, 48.0 | 217, 3.1, 3.5 ms |
| 173d609 | 57%, 49%, 53% | 11.6 + 6.2, 9.9 + 5.3, 10.9 + 5.7 | 31.7, 28.2, 30.1 | 3.5, 3.1, 3.1 ms |

One run of the whole scenario, at 023c647, took 68% and 30.2 µs.

## What failed

Single runs at full size, on a machine whose own noise is about 15%, unless noted.

| Option | Outcome |
|---|---|
| One thread per client process | It seemed to save a third of their CPU before the grid, and saves nothing with it (31.7 and 31.6 µs with two threads, in the table's runs). It distorted the results, probably because hashing one reader's chunk delays the others' packets: send ratio 1.27 against 1.21, median lookup 69 against 56 ms. Reverted. |
| Four threads per client process | 31.0 and 29.0 µs, and the same lateness as with two. |
| `--pin-nodes` | 36.1 against 30.6 µs, lateness p99 11.5 against 4.2 ms, median slowdown 1.20 against 1.13; the hypervisor also delayed that run more. It stays off. |
| Huge pages for the heap | 30.2 against 30.9 µs. At quarter size, 36.8 against 35.9, with 3% spent clearing pages. |
| A 4 ms delivery tick | Tried only together with other changes. Lateness p99 rose to 5.5 ms, and the margin was not needed. |
| CIRCL's X25519 | 36 against 47 µs for an agreement, 23 against 50 µs for a key. That is about 1% of `peak`, too little for a dependency. |

Profile-guided optimization, garbage collector settings, fewer ACKs and larger bursts were not tried.

## The load figure was wrong

With the grid, the report showed 25% for a machine that was 55% busy by its processes' own CPU times.
The kernel samples busy time at its ticks, and the work now fell between them. Idle time is measured
exactly, so the report uses that. `top` still shows too little.

## A second attempt, for half the CPU time

It failed. `peak-small` with 150 nodes and 1.5 downloads a second took 1.9 cores for storage nodes and 1.2 for clients, both at a5fea08 and with
[runs of packets and CIRCL's X25519](several-cores.md). The two builds ran at the same time, on 5 cores each. Each row is the share of all samples of
`perf record -e cpu-clock -g` before those changes, on 200 nodes:

| Part | Percent |
|---|---|
| The emulator, with its system calls | 28 |
| Go's scheduler and monitor thread, with the kernel's sleeping and waking | 19 |
| Transport logic: receiving, ACKs, sending, timers | 19 |
| Download scheduling; request handlers | 5; 4 |
| AES, and reading, hashing and copying blocks | 13 |
| Handshakes | 2 |
| Garbage collection, stack growth, maintenance, the harness and the rest | 11 |

No function of the product has more than about 2%. A packet costs 38 µs here and 4 µs in a fast transfer, with the same code: a process wakes with cold caches, handles 8 packets,
and sleeps. The nodes that serve little take 7% in all, so maintenance is not the cause. For 1,000 packets there were 118 passes and 114 socket writes, of which 82 were ACKs, for 14 ranges.

| Option | Outcome |
|---|---|
| One record for each run of packets; CIRCL | Samples of ACK handling fell by 42%, of sending by 21%, and of handshakes by 36%. That is 4% of the total, and the report does not show it. CIRCL is now used, for the rate of handshakes. |
| The ACK of a request waits 3 ms for the response | It removes up to 14 of the 114 writes. No measurable change in CPU time. Kept, since it also saves packets. |
| No immediate ACK for a gap, and one for 48 packets instead of 16 | 1.8 + 1.2 cores against 1.9 + 1.2, in one run. Not kept: senders of a5fea08 need those timestamps for their estimates. |
| `GOGC=400` | 1.8 + 1.2 cores against 1.9 + 1.3, in one run. Not worth the memory on a small machine. |

What remains is fewer and larger ranges and bursts, which cost latency and queue, or several nodes in each process of the testbed.
