# Where the time goes

## The question for many machines

One machine of 32 cores holds 1,000 nodes. There, a fast reader soon has sessions with most of the 200 rented nodes, and every routing table covers
the network. At the target, 25,000 nodes, almost every holder is new to the reader. Which phases of a download grow with that, are the nodes then busy
or waiting, and is the tail the product's or the host's? The only full run of this design had overloaded machines, and readers of 50 Mbit/s alone.

That run was 66% busy with 20,000 nodes on 1,280 cores. Staying under 60% with 25,000 needs about 1,750. A rehearsal on 8 machines checks that first.
The rehearsal was only 33% busy, so the run used 1,440.

## The run

The product's code of a5fea08, with the testbed of 4b681f1. `drill-target`, seed 4711, on 180 machines of 8 cores, without its failure phase. It is one run.
The figures are those of its `peak` phase: 6,128 downloads that arrived in 40 s, beside 300 uploaders.

```sh
lumen-lab run scenarios/drill-target.toml --seed 4711 --hosts ... --setup-time 180s \
    --set timing.measure=60s --set timing.cool_down=20s --set timing.max_drain=70s
lumen-lab report result-*.gz --interval 60:100 --downloads downloads.jsonl
```

The *limit* is the ideal time of docs/testbed.md: the file's bytes at the reader's link rate less its loss, plus 4 median round trips. Times are seconds from
a download's arrival, as **half / 90% / 99% / last** of the successful downloads. The shares of time are means of every tenth download up to the 90th percentile of slowdown.

| Reader's link | 50 Mbit/s | 300 Mbit/s | 1,000 Mbit/s | 1,000 Mbit/s on 1,000 nodes¹ |
|---|---|---|---|---|
| Downloads; timeouts | 1,025; 0 | 2,350; 8 | 2,753; 12 | 457; 0 |
| Limit | 8.7 / 33 / 42 / 65 | 1.95 / 4.9 / 7.5 / 14 | 0.93 / 1.8 / 2.5 / 3.9 | |
| **Time** | 9.5 / 34 / 45 / 70 | 2.94 / 8.7 / 31 / 79 | 2.48 / 9.2 / 22 / 42 | 1.54 at half, 5.2 at 99% |
| **Time over limit**, half / 90% / 99% | 1.05 / 1.11 / 1.42 | 1.25 / 2.83 / 12.6 | 2.52 / 8.23 / 21.9 | 1.52 / 2.26 / 3.18 |
| Manifest | 0.15 / 0.36 / 0.8 / 2.7 | 0.13 / 0.39 / 2.9 / 11 | 0.16 / 0.63 / 4.8 / 24 | 0.10 / 0.24 / 0.41 / 0.45 |
| First block | 0.36 / 0.67 / 1.4 / 3.7 | 0.35 / 0.80 / 4.0 / 11 | 0.39 / 1.26 / 5.7 / 24 | 0.24 / 0.40 / 0.69 / 0.86 |
| 90% of the bytes | 8.5 / 31 / 40 / 63 | 2.46 / 7.0 / 22 / 78 | 1.88 / 7.1 / 17 / 34 | 1.03 / 2.2 / 4.5 / 11 |
| The last 10% alone | 0.97 / 3.4 / 4.7 / 9.6 | 0.41 / 1.4 / 11 / 22 | 0.51 / 2.4 / 8.3 / 23 | 0.33 / 0.70 / 1.3 / 1.5 |
| Downlink busy | 94% | 59% | 20% | 38% |
| Waiting for the manifest and the first block | 4% | 13% | 19% | 16% |
| Waiting in the ramp-up; in stalls; for the last bytes | 0; 1%; 1% | 6%; 10%; 12% | 7%; 33%; 21% | 16%; 6%; 24% |

1. `peak-gigabit` at seed 1 on one machine, with the shares of its middle half.

| Storage nodes, in the same 40 s and the drain | Mean | p99 |
|---|---|---|
| Computing: share of one core, with the link emulator | 1.2% | 4.8% |
| Sending: share of a rented uplink; of a reachable home uplink; of one behind NAT | 17%; 5%; 0.4% | 46%; 22-30%; 3-4% |
| On disk: share of the time with an operation in progress, injected stalls included | 0.8% | 15% |

**The nodes wait for requests, and fast readers wait for holders.** No resource of a node is near its limit.

## Why the last were last

Slowdown of readers of 1,000 Mbit/s, as half / 90% / 99%. *Quiet* machines were under 60% busy, and had 72% of those downloads.

| Reader | All machines | Quiet machines | Slowest holder search of a file, s | Lookup of version 3 on quiet machines, s |
|---|---|---|---|---|
| Running, reachable | 1.65 / 3.5 / 8.2 | 1.57 / 2.5 / 4.9 | 0.27 / 0.59 / 1.8 | 0.08 / 0.18 / 0.33 |
| **Running, behind NAT** | 3.31 / 10.9 / 28 | **2.86 / 9.6 / 18** | **1.53 / 8.1 / 19** | **0.11 / 0.87 / 7.6** |
| New, reachable | 2.66 / 7.9 / 27 | 2.46 / 3.9 / 15 | 0.42 / 1.7 / 22 | 0.18 / 0.37 / 0.49 |
| New, behind NAT | 2.69 / 6.6 / 21 | 2.53 / 3.6 / 11 | 0.39 / 1.1 / 12 | 0.18 / 0.34 / 0.51 |

1. **Waiting for their own dial budget, most probably.** Running readers behind NAT are 45% of the downloads and 71% of the slowest tenth, also on quiet machines.
   Their time goes into finding holders, and even a lookup of 1 KiB takes seconds, which happens to neither a new reader behind NAT nor a running reachable one.
   A client behind NAT paces its dials once it has 640 entries in its router, to 8 new peers a second. A gigabit link carries 30 chunks a second, each from 3 to 5 peers.
   On 1,000 nodes the reader runs out of new peers before it runs out of budget, so **no scenario on one machine shows this**. We did not run a control without the pacing.
   The testbed's running readers fetch one file after another, as a mirror or a gateway does.
2. **A slower machine.** The machines were 52% busy on average, but 24 of 180 were above 70% and 3 above 85%. They had 14% of the downloads, and 47 of the slowest 61.
   The real network added 5 ms to a round trip at the median, 60 ms at p90 and 467 ms at p99, and hosts dropped 1.3 million packets. So the p99 is partly the host's, also for readers on quiet machines, whose holders are anywhere.
3. **New readers** take 2.5 times the limit at the median, on any machine. Their stalls are those of the window of an unproven link.

The checker counted 41 timeouts in the whole run as `lost_after_ack`: 30 of running readers behind NAT, and 11 of new readers. They are not traced further. There was no wrong answer.

## Other phases

| Phase | Result |
|---|---|
| A crowd of 2,000 readers of one 20 MB file, on machines that were 36% busy | Slowdown p50 / p99 of 1.50 / 2.67 at 50 Mbit/s, 4.1 / 8.5 at 300, and 6.6 / 14.6 at 1,000 |
| 40 readers of 1 GB | Median 1.05, 1.31 and 4.0 at those rates |
| 5,000 requests a second for one key | All succeeded; p99 804 ms |
| Uploads in `peak` | 62% of the uplink |

## What follows

The machines mostly waited, so the coordination has to change. In order: fewer new peers for each byte, or a dial budget that follows the link; the ramp-up of new readers; the last 10%.
To see the first on one machine, a scenario has to scale the budget down with the network.

## Nearly full disks

`peak-filled` on that code, seeds 1 to 3, could not upload its catalog: at 89 to 90% full, each run had 35 to 54 errors in its setup, and next to no download to measure.
Lookups took 212 to 228 ms at the median, against 53 to 58 ms on empty disks. The retries of the uploads kept the host 88 to 90% busy, which is in those figures.

## Gigabit readers on 1,000 nodes

`peak-gigabit` at a6fb82f0 and with a5fea08's product, alternately, by the command in [the earlier figures](earlier-benchmarks.md#gigabit-readers-and-crashes).
Seeds 1 to 3 are pooled from `--downloads`: 1,009 downloads, 277 of them by new readers. Each cell is **a5fea08 → a6fb82f0**. The causes are those of
`download.typical` (the middle half) and `download.slowest` (1%), as means in units of the ideal time.

| | Middle half | Of running readers | Of new readers | Slowest 11 | Slowest 8 running | Slowest 3 new |
|---|---|---|---|---|---|---|
| Slowdown p50, or p99 | 1.45 → 1.20 | 1.31 → 1.13 | 2.00 → 1.33 | 2.98 → 1.92 | 2.72 → 1.83 | 3.16 → 2.00 |
| Payload | 0.55 → 0.56 | 0.54 → 0.56 | 0.54 → 0.54 | 0.40 → 0.56 | 0.47 → 0.57 | 0.33 → 0.59 |
| Overhead | 0.07 → 0.06 | 0.07 → 0.06 | 0.05 → 0.06 | 0.04 → 0.08 | 0.05 → 0.09 | 0.04 → 0.10 |
| Manifest | 0.10 → 0.11 | 0.10 → 0.09 | 0.17 → 0.18 | 0.25 → 0.17 | 0.18 → 0.10 | 0.34 → 0.20 |
| First block | 0.13 → 0.11 | 0.13 → 0.09 | 0.17 → 0.16 | 0.32 → 0.15 | 0.22 → 0.11 | 0.44 → 0.11 |
| Ramp-up | 0.20 → 0.09 | 0.09 → 0.07 | 0.69 → 0.15 | 0.15 → 0.23 | 0.44 → 0.34 | 0.00 → 0.20 |
| Stalls | 0.10 → 0.04 | 0.07 → 0.04 | 0.20 → 0.04 | 2.15 → 0.05 | 1.09 → 0.03 | 2.07 → 0.15 |
| Tail | 0.33 → 0.24 | 0.33 → 0.23 | 0.20 → 0.22 | 0.52 → 0.74 | 1.48 → 0.66 | 0.00 → 0.73 |

| `download.phases`, ms: the range of the three seeds | p50, a5fea08 | p50, a6fb82f0 | p99, a5fea08 | p99, a6fb82f0 |
|---|---|---|---|---|
| Manifest | 92-100 | 91-96 | 357-478 | 347-436 |
| First block | 233-242 | 201-212 | 659-702 | 573-599 |
| 90% of the bytes | 1,040-1,221 | 857-895 | 2,883-4,622 | 2,628-4,293 |
| The last 10% alone | 303-322 | 263-297 | 1,493-1,533 | 758-998 |

The gain is mostly the ramp-up of new readers, and the stalls. The manifest is no faster. **The tail is now the largest wait**, in the middle half and among the slowest.
The send ratio rose by 0.01 to 0.03, and uploads' share of the uplink fell by 1 to 6 points, at every seed.

When a fifth of the nodes crash (`peak-gigabit-failure`, 506c8333), the median falls from 1.75 to 1.49, but the p99 of 549 downloads rises from 4.65 to 5.27.
The slowest 6 spend 5.6 ideal times in the tail, against 2.6 before: at seed 3, the last 10% took 10 s at p99. The cause has not been traced. The host also dropped
8 to 80 times as many packets as with a5fea08 in those runs, while its hypervisor withheld CPU time. In `peak-gigabit` it dropped no more than with a5fea08.

## The earlier run on 20,000 nodes

`drill` at 7b3324c. [The earlier figures](earlier-benchmarks.md#20000-nodes) have its other figures. `--label crowd` selects the crowd.

```sh
lumen-lab run scenarios/drill.toml --seed 4711 --host-sync --hosts ... --setup-time 150s
lumen-lab report result-*.gz --cut-off ... --interval 60:100
```

| Phase (`--interval`) | Figure | Result | Goal |
|---|---|---|---|
| `peak` (60:100) | Send ratio; uploads' share of the uplink | **1.21**; **56-61%** | 1.15; 70% |
| The machines return (190:230), 82% busy | Slowdown of 5,875 downloads | 1.24 / 2.56 | |
| 1 GB (0:10, `--label large_file`) | Slowdown of 40 readers, p50 / maximum | 1.07 / 1.47 | 2 |
| Catalog (60:190) | Adding a name, p50 / p90; resolving one | **2.3 / 6.0** s; 0.9 / **1.5** s | 1 s |
