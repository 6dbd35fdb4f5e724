# Runs on many machines

## Real power cuts

At 2dc02a5, on six machines whose unsynced writes were really discarded.

| Run | Cuts | Result |
|---|---|---|
| `power-loss`, 60 nodes | Two single machines, then all at once | 657 of 657 downloads, 244 uploads, no violation |
| `signer-failure`, 80 nodes | One machine, then all at once | 30 trials, 2 of them unfinished when the run ended; no violation |
| Unmodified `lumen`, one node a machine | All six during uploads; only two restarted | 15 of 15 acknowledged files came back identical. Only the first pair of machines was surely tested with four down. |

## Runs that measured the host

Cores of these machines carry less than those of one large machine, because packets cross a real
interface. We sized the first runs by the large machine's 30 cores for 1,000 nodes, and were wrong.

| Run | Host | Result |
|---|---|---|
| `peak`, 44fa074, 80 cores, 3 seeds | 91-98% busy | 74, 59 and 43% succeeded, with many `lost_after_ack`. The baseline: 11, 22 and 5%. |
| `peak`, 6548b21, one idle 32-core machine | 97% busy; 70 µs a packet | Full rate for a minute, then half of it at three times the requests. 17% succeeded, 1,635 `lost_after_ack`. |
| `growth`, 44fa074, 200 nodes on 4 cores | Over 90% busy under load; packets 54-135 ms late | 18, 0 and 306 `lost_after_ack`. The same seeds have none with more cores. |
| 5,000 nodes, `scale=0.2`, 70a49b8, 320 cores | 81% busy; packets 23 ms late | 58% succeeded, 88 `lost_after_ack` |

They show a real weakness all the same. When every node is short of CPU, throughput falls below what
the CPU could carry: in `growth`, requests doubled while bytes delivered did not rise, and 19% of bytes
arrived twice. Late replies are hedged and retransmitted, which costs more CPU. [The cure](cpu-overload.md) came later.

The first of these runs also found that a slow `STORE` could stay unanswered for over 2 minutes. Its
timeout is now 100 s.

Scaling links and files by 0.2 leaves the chunk size, the thresholds for copying a hot chunk and all
maintenance traffic as they are, so it is not the same workload. The run on 20,000 nodes therefore kept
real link rates and reduced the number of readers.

## Runs cut too short

With 60 s of setup, the seeder of the 1 GB file did not finish, so about 60 files were never saved and
their reads failed. With 30 s after the measured interval, downloads of 300 MB and more were cut off at
full speed. Both count as infinite. `peak` needs about 120 s and 90 s.

| `peak` at 70a49b8, seeds 1, 2, 3 | |
|---|---|
| Slowdown p50 | 1.11, 1.12, 1.12 |
| p99 of the downloads that finished | 1.53, 1.76, 1.73 |
| Send ratio | 1.230, 1.232, 1.230 |

## The full load on 20,000 nodes

Rehearsals on 20 machines sized it. `peak` on 60 cores, which is 1,200 at full scale, was 84% busy with packets
44 ms late: p50 1.28, and no violation. `drill` on 500 nodes, with three machines losing power and one cut off for
25 s, had no violation; downloads that started in those seconds had a p50 of 1.24 and a worst of 4.2.

So the run used 1,600 cores, at c8e03ef. Starting the machines took longer than planned, and left time for only the
first two phases. [first-release-benchmarks](first-release-benchmarks.md) has the figures. What it showed:

- On the machine that we watched, all nodes had joined after 15 s, and its files were uploaded after 55 s. No machine
  reported an error, where the run at a fifth of the load had 21.
- Popular files were not the problem. The three most popular had a p99 of 1.4-1.5, and those below rank 50 had 2.6.
- We guessed that the copies of hot chunks saturate whole neighborhoods. The last chunks of 25 slow downloads lay in
  neighborhoods with a median demand of 170 Mbit/s, against 144 for all chunks, which does not support that.
- The median slowdown rose from 1.13 to 1.37 in a minute. From 30 s on the byte rate was nearly constant, and
  rejections doubled. That looks like the drift of download-scheduler.md, but faster. The machines' tunnel adds a
  varying delay that all of a node's sessions share, which is just what a node takes for its own queue.

## Machines of one core

We meant to fit `peak-full` on 1,000 machines of one core by scaling links and files. That was wrong: no scale fits.
Rehearsals had 20 nodes a machine, on 20 machines; single runs at seed 1.

| Scale; share of the readers and uploaders | Host CPU | Lateness p99 | Real round trip, p50 / p99 | Slowdown p50 |
|---|---|---|---|---|
| 0.2 with scaled chunks; 100% | 93% | 60 ms | 2.5 / 45 ms | 3.2 |
| 0.4 with scaled chunks; 100%, but a seventh of the reads had no file | 88% | 50 ms | 2.5 / 42 ms | 2.2 |
| 0.3; 100% | 82% | 42 ms | 2.2 / 37 ms | 2.07 |
| 1; 100% (10 machines, half the catalog) | 87% | 42 ms | 1.6 / 39 ms | 1.3-1.5 |
| 1; 40% | 57% | 11 ms | 1.6 / 25 ms | 1.16 |
| 1; 25% | 35% | 3 ms | 1.7 / 6 ms | 1.09 |

Such a machine is 20% busy with 20 idle nodes, and its cost follows datagrams and requests, not bytes. From about 60% it
stalls as a whole for 20 to 40 ms, while the hypervisor withholds up to a fifth of the core. The probes exclude
the wait of both probers for a core, and still show those stalls.

Slower links also multiply requests. In virtual time, with 200 nodes and 65 downloads:

| Scale | Slowdown p50 / p90 | Of p50, the tail | Send ratio | `GET`, `REJECT`, `FIND_NODE` a second, per 20 nodes |
|---|---|---|---|---|
| 1 | 1.10 / 1.12 | 0.01 | 1.18 | 108, 3, 9 |
| 0.4 | 1.27 / 2.17 | 0.22 | 1.37 | 306, 89, 36 |
| 0.4, scaled chunks | 1.51 / 2.13 | 0.40 | 1.45 | 461, 188, 80 |
| 0.2, scaled chunks | 2.11 / 3.19 | 0.88 | 1.65 | 468, 280, 148 |

That is a weakness of the product at a6d3d1f on uplinks of 1 to 4 Mbit/s. We guess that a few blocks of 16 KiB already exceed the
backlog that a holder admits.

| Tried | Outcome |
|---|---|
| Scaling chunks too, to keep the numbers of holders and lookups | Worse, as above. Removed; it is in a138993. |
| A delivery tick of 8 ms, with `SCHED_BATCH` and without returning memory to the kernel | 72% busy against 74%, at equal traffic. Removed; the tick is in 2205687. |
| 100 probes a second | Their datagrams were a seventh of all at half load. Halved. |
| One machine uploads each preloaded file | 200 MB took 48 s, and 400 MB did not fit 53 s. In parts of 16 MiB, 1 GB and a catalog of 630 MB took 42 s. |

Since uplinks cycle with the ID, every home node of a machine had the same uplink whenever the number of machines was a
multiple of 4, as it was in the run on 200. Each round of the layout now starts one machine later.

The whole `drill` at 40%, with two machines without power and two cut off for 68 s, had no violation. Downloads of the
next 60 s had a p50 of 1.26 and a worst of 2.13 (55), and the crowd 1.19 and 1.51 (40).

## 200 machines of four cores

We could not get 1,600 cores again, so three runs shared 800, at 6b0292d. [first-release-benchmarks](first-release-benchmarks.md) has the figures.

- **The drift is gone.** At the full load per node, the median slowdown of each 10 s stayed at 1.09-1.11, where it had risen
  from 1.13 to 1.37, and a machine rejected 9 requests a second throughout. The real network added 3 ms at the median and
  16 ms at p99, so it was not the cause that we had suspected. The layout of uplinks was also corrected in between, and we
  cannot say what that contributed.
- **A failure costs CPU 15 s later.** Requests doubled from 140 to 160 s, which is when neighbors take over the keys of silent
  owners. Lookup p99 rose to 1.1 s then, and downloads hardly changed.
- **Lookups depend on the setup.** A quarter took a second round trip. On one machine, 100 seeders in one saturated process
  gave 1.32 round trips, 1.12 after a longer pause, and 12 seeders 1.01. We first blamed a change of that day, but the older
  code gave 1.24. Whether stale tables or hedged copies misplace the replicas is not known.
- **Rare events become certain.** Among 7,000 reachable nodes, some neighborhoods lose about half of their owners when churn
  starts, and refuse writes. We checked two of the five refused keys: 8 and 11 of their 20 closest nodes were down.
- **A mass join needs cores.** On 208 cores, 20,000 nodes took 190 s to join and still saturated them 50 s later, so we gave up.
  On 800 they took about 30 s, and then idled at 20%.
