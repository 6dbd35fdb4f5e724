# The target on 25,000 nodes

## The questions for many machines

One machine holds 1,000 nodes. There a reader soon has sessions with most holders, every routing table covers the network, and no disk loses unsynced writes. So it cannot answer these:

1. Does the [dial budget](dial-budget.md) end the 41 timeouts and the tail of fast readers that [a5fea08 had](where-the-time-goes.md#the-run) among 25,000 nodes? It has met a table of that size only in virtual time, with one reader.
2. Do the promises hold while 2,500 nodes lose power and 2,500 are cut off? That phase has never run with the present catalog, repair and placement.
3. What does the return of those nodes cost, which once raised the CPU use by two thirds?

The earlier run kept 180 machines of 8 cores 52% busy without a failure. A rehearsal on 10 machines, with an eighteenth of the nodes and the load, checks that size and the procedure first.

## Method

Every machine runs the first command with its own index. At 130 s a tenth of the machines lose power, which discards their unsynced writes, and another tenth are cut off together. Both return about 65 s later.

```sh
lumen-lab run scenarios/drill-target.toml --seed 4711 --hosts ... --machine INDEX --start-time ... --setup-time 180s --work-dir ... --result ...
lumen-lab report result-*.gz --cut-off MACHINE:FROM:TO,... --interval 60:100
```

## The rehearsal

41740094, with 1,389 nodes on 10 machines that were 41% busy in `peak`. It had 1.07 / 2.21 there, and 1.07 / 1.89 during the failure. Two downloads counted as `lost_after_ack`.
Both began within 7 s of the return on the machine that had been cut off, which was working off 40 open downloads and delivered packets 230 ms late. Both were still receiving data when the 30 s ended.

## The first run

41740094, on 180 machines. No wrong byte, false not-found or missing receipt; 76 `lost_after_ack` and one unanswered request.

| Phase (seconds) | Machines busy | Real round trip p50 / p99, ms | Slowdown p50 / p99 | Of 50 Mbit/s | Of 1,000 Mbit/s | Timeouts |
|---|---|---|---|---|---|---|
| `peak` with a5fea08, earlier | 52% | 5 / 467 | 1.49 / 18.3 | 1.05 / 1.42 | 2.52 / 21.9 | 20 of 6,128 |
| `peak` (60:100) | 53% | 5.5 / 606 | 1.21 / 11.8 | 1.05 / 1.34 | 1.52 / 19.0 | 13 of 6,129 |
| The failure (130:190) | 58% | 5.5 / 467 | 1.30 / 15.5 | 1.06 / 1.67 | 1.81 / 20.9 | 13 of 7,207 |
| The return (200:230) | **82%** | 14 / 705 | 1.92 / 26.6 | 1.15 / 2.75 | 3.85 / 30.8 | 29 of 4,325 |

**The dial budget works.** On machines under 60% busy, gigabit readers had 1.42 / 3.3 without NAT, 1.39 / 4.2 behind cone NAT and 1.40 / 3.9 behind strict NAT. With a5fea08, running readers behind NAT had 2.86 / 18.

**The tail and the timeouts follow the reader's machine.** All 76 were on 9 machines, each 84 to 97% busy at the time. The testbed's deadline ended them while data still arrived: the median one received the last tenth of its bytes in the last 11% of its time, and the worst in the last 42%.

| Machines in `peak`, by how busy | Count | Slowdown p50 / p99 at 50 Mbit/s | 300 | 1,000 |
|---|---|---|---|---|
| Under 50% | 84 | 1.04 / 1.16 | 1.09 / 1.52 | 1.37 / 3.9 |
| 50 to 60% | 52 | 1.05 / 1.52 | 1.12 / 1.57 | 1.47 / 4.1 |
| 60 to 70% | 23 | 1.05 / 1.30 | 1.15 / 1.53 | 1.80 / 5.0 |
| 70 to 80% | 13 | 1.07 / 1.20 | 1.27 / 5.2 | 2.50 / 8.1 |
| Over 80% | 8 | 1.32 / 2.25 | 3.0 / 17 | 9.5 / timeout |

The worst machine was 88% busy while the testbed's processes got 2.8 of its 8 cores and sent half as many packets as others. The rest went to the hypervisor and the machines' tunnel, which were not recorded apart. Idle, it had looked like any other.

| Fault | Cause | Change |
|---|---|---|
| A third of the machines had all the gigabit readers | Clients' rates cycle with their IDs, and 180 is a multiple of 3 and 4. Storage nodes had had the same fault | Each round of clients starts one machine later too |
| The return raised the storage nodes' CPU use from 319 to 613 cores | Profiles of 31 nodes: 17% of their time in the whole run went to verifying peer records, and 34% in restarted nodes. Every wide table verified each record of 5,000 returning nodes, since 15,450 live nodes are just short of the 16,384 from which only distributors do | [Distributors](large-networks.md) from 8,192 on |
| F905: calls to voters rose from 2,000 to 145,000 a second, and were still 20,000 to 70,000 two minutes after the return | Every node checked every shard that had lost its read quorum. Voters took up to 440 requests a second, and publishing had a p99 of 25 s | [A bounded number of nodes check](lost-quorum-reports.md) |
| 10 uploads of the setup took over 2 minutes | [F906](bugs/F906-upload-waits-for-slow-copy.md) | Hedges are renewed |
| A voter left one call unanswered for 10 s | It was on a cut-off machine at 188 s. Not traced further | |

All 14 refused uploads were on machines that were cut off.

## The question for a second run

The first run broke its own condition, with 82% in the return and the fast readers on a third of the machines, so it cannot say whether the timeouts are the product's. Nor can one machine show whether the changes work:
distributors have never run as real processes, since they need 8,192 nodes, and the calls to voters grew with the network. The second run has the same size. It starts 10 more machines, and leaves out those that are slowest while all run a busy loop.

## The second run

d0b6b289, with those changes and several to the scheduler, so no gain below belongs to one change alone. No wrong byte, false not-found or missing receipt; **128** `lost_after_ack` and one unanswered request.

| Phase (seconds) | Machines busy | Real round trip p50 / p99, ms | Slowdown p50 / p99 | Of 50 Mbit/s | Of 1,000 Mbit/s | Timeouts |
|---|---|---|---|---|---|---|
| `peak` (60:100) | 53% | 5.5 / 467 | 1.18 / 8.3 | 1.05 / 3.06 | 1.36 / 10.6 | 35 of 6,127 |
| The failure (130:190) | 53% | 4.2 / 451 | 1.23 / 13.1 | 1.06 / 3.01 | 1.53 / 19.4 | 43 of 7,253 |
| The return (200:230) | **70%** | 10.5 / 639 | 1.46 / 15.6 | 1.08 / 3.22 | 2.05 / 22.2 | 20 of 4,355 |

**Leaving out slow machines failed.** This run recorded the CPU time that the hypervisor withheld: 9% on the median machine, and **55%** on one that had withheld none in the busy loop. That machine had 124 of the 130
downloads that timed out. Three were on a machine that lost 33%, and three on cut-off machines just after their return, at 93 to 95% busy. All were ended by the testbed's deadline. The two runs thus agree that a reader times out
only on a saturated machine, but neither is a run without violations.

| Readers on machines under 60% busy | Machines | Downloads; timeouts | Slowdown p50 / p99 | Of 50 Mbit/s | 300 | 1,000 |
|---|---|---|---|---|---|---|
| `peak` | 132 | 4,495; 0 | 1.14 / 2.51 | 1.04 / 1.22 | 1.09 / 1.51 | 1.30 / 3.02 |
| The failure | 109 | 5,470; 0 | 1.19 / 7.2 | 1.05 / 1.40 | 1.13 / 4.3 | 1.47 / 9.4 |
| The return | 49 | 1,198; 0 | 1.23 / 2.85 | 1.05 / 1.20 | 1.16 / 2.11 | 1.57 / 3.03 |

Their holders are on all machines, so the first row still has the real network's delays in it. The second row does not follow from those, which were no worse than in `peak`.

| Earlier fault | Now |
|---|---|
| The cost of the return | The storage nodes went from 291 to 466 cores, against 319 to 613. Verifying peer records took 11% of 3 machines' profiles, against 17% |
| F905 | The busiest node took 110 requests a second during the failure, as before it, against 440 |
| F906 | **Not cured:** 16 uploads of the setup took 121 to 224 s, 13 of them on machines that lost under 20% of their time. The faults that the test found were not the cause, or not the only one (F907) |

| Open | Evidence |
|---|---|
| F907: rare slow uploads in a burst | Above. The setup stores 79 GB at once, and half of the machines need 61 s for their share |
| F908: alerts that do not settle | From 100 s on, before the failure, calls about voters were 11,000 to 40,000 a second in the network, about one for each node, against 4,000. They stayed there until the end. We guess that the starved machine's nodes kept finding lost quorums |
| F909: the tail after a mass failure | The second row above. Lookups had a p99 of 2.8 s, against 0.66 s before. We had blamed F905 for that, wrongly. Uploads had 38% of the uplink, against 59% |
| One call to a voter was unanswered for 10 s | In both runs, during the failure. This time the voter's machine was not cut off. Not traced |

The 9 refused uploads were on cut-off machines.
