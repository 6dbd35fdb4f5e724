# The speed and the cost of repair

The goal is 5 times the speed of e0607f3, for at most 0.05 of the p99 of `peak`. All runs are real processes on one 8-core machine.

## Speed

`scenarios/repair.toml`. e0607f3 ran in its own testbed, with the same timeout and counter added. The builds started alternately,
and their runs overlapped on the machine. Times are seconds from the absence timeout to 99% of the repaired bytes, for seeds 1, 2 and 3.

| Catalog | Build | Seconds | Times faster |
|---|---|---|---|
| 6 GB | e0607f3 | 470, 369, 429 | |
| | **Chosen** | 74, 73, 85 | 6.4, 5.1, 5.0 |
| 3 GB | e0607f3 | 220, 194, 224 | |
| | The same policy, on an earlier build | 38, 40, 34 | 5.8, **4.9**, 6.6 |
| | Failed: seven eighths of the spare uplink, not three quarters | 45, 45, 49 | 4.9, 4.3, 4.6 |
| | Failed: holders also start after 3 + *k* scans, not 3(*k* + 1) | 48, 51 | 4.6, 3.8 |

The failed attempts ran on a later build, which started copying about 4 s later and repaired 8-27% more bytes, so they show only
that neither change makes up for that. The steady rate is 80-95 MB/s either way, with about ten rented uplinks of 12.5 MB/s.
The rest is 6 s of detection and a tail of 15-25 s, which do not grow with the backlog. A node of the archive has 100 times as many chunks.

## Cost

`scenarios/peak-repair.toml`, with 240-270 downloads a run. Repair ran at about 105 MB/s throughout, and raised the use of rented
uplinks from 33% to 75%.

| Seed | p50 / p99 without repair | With repair |
|---|---|---|
| 1 | 1.03 / 1.18 | 1.04 / 1.18 |
| 2 | 1.04 / 1.20 | 1.05 / 1.16 |
| 3, host 91% busy | 1.02 / 1.16 | 1.04 / **1.37** |
| 3, at c66a522, on another host 73% busy | 1.02 / 1.19 | 1.04 / 1.21 |

The first and third rows had 2 and 6 `PUSH_RECORDS` requests without an answer in 10 s. Records shared a queue with repair's chunks, but a
class of their own did not end that. The handler now answers within 8 s, and the last row had none.
