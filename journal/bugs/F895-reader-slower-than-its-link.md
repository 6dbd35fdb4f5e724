# F895: a reader that is slower than its link overflowed its own socket

- **Found by** a developer (a model), who ran the README's first command. `lumen-lab demo` without a file exited 3 with a `send_ratio` violation in 5 of 6 runs on 8 idle cores, and a5fea08 in 0 of 6.
  `TestDemo` passes a file of 5 MB, which is too small to show it.
- **Cause.** The downlink's capacity comes from arrival times, which omit the wait in the socket. The demo's links are unlimited, so the capacity reached 3 GB/s while the process read 0.5 GB/s, and 52 MB were outstanding
  after 4 MB had been read. The socket dropped about a third, and the ranges that waited there looked late, so they were hedged and reconstructed too.
- **Fix.** `readMeter` measures the rate at which the process reads while packets are at least 1 ms late. For 500 ms after that, 1 MiB plus two RTTs of that rate may be outstanding.
  It applies only above a measured capacity of 1.2 Gbit/s, so slower links behave as before.
- **Tests.** `TestReaderSlowerThanItsLinkKeepsTheSendRatio` is the demo's download in virtual time, with a reader of 300 MB/s. The demo itself is no test, since its result depends on the host's load.

| | Before | After |
|---|---|---|
| That test: send ratio; time over that of the read rate | 2.2 to 2.5; 1.23 to 1.32 | 1.04; 1.11 |
| The demo's trace on 8 idle cores: runs with a ratio from 1.5; the highest | 8 of 10; 2.40 | 0 of 16; 1.27 |
| `lumen-lab demo` on a busy host: failures | 5 of 6 | 0 of 40 |
| `get` of 640 MB on loopback, with a clamped socket buffer: send ratio; ms (5 alternating runs) | 1.12 to 1.14; 562 to 677 | 1.02 to 1.06; 558 to 643 |
| The same with the full buffer | 1.02 to 1.08; 619 to 877 | 1.02; 556 to 887 |

## What failed

| Attempt | Result |
|---|---|
| Larger buffers in the emulator, as a diagnosis | No drops, but 15 MB of hedged duplicates. The queue is the fault, and not only its overflow |
| The limit from the node's typical RTT | A new client still assumes 79 ms, so the limit never applied |
| No limit while the capacity is below the peak read rate | The peak is noise on a busy host: 7 of 8 runs failed |
| The rate of the latest backlog alone, and no limit while it exceeds the capacity | 2 of 10 runs failed. Presumably one high sample lifted the limit |

## Not covered

- A process that is slower than a link of up to 1 Gbit/s, if the system has also clamped its socket buffer.
- Long paths above 1.2 Gbit/s have not been measured with the limit.
- The demo's send ratio is often too low, even negative. Most likely the killed nodes' last counts are missing, while five copies of the upload are still subtracted.
