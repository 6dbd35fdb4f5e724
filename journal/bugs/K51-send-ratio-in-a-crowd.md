# K51: A crowd on slow holders sent 1.8 bytes for each byte delivered

Known from `overload` and the crowd of 2,000 readers. An independent tester (a model) showed it with 60 readers of 300 kB.

**Cause.** Of 15 MB beyond the 18 delivered, about 4 were rejections with their requests, and 3.5 the losers of hedges. A reader sent a whole window of requests to each copy that was still
being filled, and each rejection listed 10 providers. Retransmissions and requests were sent twice.

**Fix.** For a hot chunk, a source gets one more open request for each block that it delivers, the overhead budget earns a quarter as much, hedges without a budget
wait for a pause of 2 s, and no packet is sent twice. Rejections are charged to the budget, and a copy's rejection of a range names two others. A download under 1 MiB
keeps its first budget for its handshakes, which took a single reader from up to 1.55 to about 1.3.

**What remains.** Real processes send 1.38 to 1.49. Seven copies cost 0.12, 11 handshakes for each reader 0.07, and headers and 3% of loss 0.08. A smaller file or crowd has less to spread them over.
`overload` sent 1.39 to 1.52 on a saturated host, where the code before sent 1.46 and 1.47. So that scenario is not shown to be fixed.

**Failed attempts.** A wait of 1 s at the copy for a missing block caused more hedges, and sent 1.55 instead of 1.47. Longer backoffs, fewer requests for providers and ranges of 3 blocks gained nothing.

**Cost.** The crowd took 5.3 to 5.8 s instead of 4.5.

**Test.** `TestCrowdOnSlowHoldersKeepsTheSendRatio` in internal/download.

## `repair`: an error of the measure

The ratio is defined over the bytes sent for downloads, but the testbed also charged them with repair's control traffic. At seed 1 it reported 1.58 and 1.51, and 1.12 for
the same downloads and fault with `absence_timeout` at an hour. A temporary build counted the calls of part of a run by their origin. Readers got 584 MB of `DATA` for 583 delivered.
Repair got 68 MB of `DATA` for spot checks, and 50 MB of `PEERS`.

A node now counts the payload of those two replies to its repair service, and the testbed subtracts it. Their headers and retransmissions, and all ACKs, stay charged to downloads.
`repair` then has 1.26. The limit and `send_ratio_bound` are unchanged. `TestRepairReplyBytesCountRepairsAndNoDownloads` in internal/node tests the count.

## `overload`: open

Seed 1 sent 1.42, seed 2 1.45 and 1.44, and seed 3 1.37, on 2 or 3 shared cores. Of the 169 MB beyond the 377 delivered at seed 2:

| Packets | MB |
|---|---|
| Control packets, with their probes and retransmissions, and with the small chunks that they carry | 57 |
| Initiations, of which 38 MB while the nodes lack CPU | 43 |
| Retransmitted ranges | 18 |
| Packets that are sent twice | 12 |
| ACKs | 11 |

The rest is the headers of ranges, and relayed or canceled ones. No single part is large enough to give the scenario a safe margin, and no further code was tried.

The scenario's large downloads hide a worse case. In virtual time, 50 new readers of 64 KiB send 1.54 to 1.64, and 3.7 to 4.1 if all uplinks have just fallen from 20 to 1 Mbit/s.
Each holder's link then drops 700 to 1,600 packets, where its share of the data is about 450. `TestCrowdKeepsTheSendRatioWhenItsHoldersUplinksFall` is expected to fail.

### Seed 901

Two runs sent 1.509 and 1.518. The second, on 6 cores, by phase and without the bodies of uploads and repair:

| Phase | MB delivered | MB sent | Ratio |
|---|---|---|---|
| CPU limit, 5 to 20 s | 38 | 133 | 3.5 |
| Disk stalls, 20 to 40 s | 183 | 240 | 1.3 |
| Slow uplinks, 40 to 60 s | 138 | 197 | 1.4 |
| The rest | 71 | 80 | 1.1 |

Hedges cost 1 MB in the whole run. In the CPU phase, 9,900 reads of 1 KiB caused most of 31,000 initiations (39 MB) and 17,000 `PEERS` (7 MB).
Nodes received 57 MB more `DATA` than readers delivered, which includes the first hops of relays. Retransmissions, those of uploads included, were 49 MB.

| Attempt, each on top of the last | Alone on 6 cores | Both at once on those cores |
|---|---|---|
| Relayed bytes cost 4 times as much budget, and the budget admits none while peers are overloaded | 1.490 | 1.447 |
| Only a session's first loss probe repeats data | 1.491 | 1.426 |

One run a cell. Both changes were removed: their gain of 0.03 equals the variation of one build, and leaves no margin. The second column has no baseline.

Two further attempts ran on 4 cores, where the unchanged build sent 1.503 and 1.424. Neither showed a gain, so neither was kept.

| Attempt, each on top of the last | Send ratio |
|---|---|
| No small packet is sent twice while the RTT exceeds 500 ms or dials are backed off | 1.498 |
| A probe to overloaded peers is hedged after 4 s instead of 2 | 1.490 and 1.507 |

Still open: [full-holders.md](../full-holders.md) has later figures.

## The bytes of a crowd, by packet type

In virtual time at c065e3ca and its parents, as shares of the delivered bytes, with 12 nodes of 20 Mbit/s and 3% loss:

| New readers | Ratio | First sends of bodies | Retransmitted bodies | Initiations | The rest |
|---|---|---|---|---|---|
| 200 of 64 KiB in 1 s, before [F880](F880-two-hot-flags.md) | 1.57 | 1.27 | 0.04 | 0.13 | 0.13 |
| The same after it | 1.38 | 1.10 | 0.04 | 0.12 | 0.12 |
| 50 of 64 KiB in 0.5 s, who all ask one holder first | 1.49 | 1.21 | 0.03 | 0.12 | 0.13 |
| 200 of 8 KiB in 1 s | 2.01 | 1.16 | 0.05 | 0.48 | 0.32 |
| 50 of 64 KiB, just after the uplinks fall to 1 Mbit/s | 3.89 | 1.91 | 1.19 | 0.30 | 0.49 |

After such a fall, each holder sends ten times its link's rate for 1.2 s, and readers later hedge the ranges that wait. Pacing at 1.5 times the delivered rate while
a collapse is only suspected gave 3.3 to 3.7, against 4.0 to 4.1. We did not keep it: that is far from the limit, and would slow a holder after each short outage.

`overload` depends more on the host's load than on the build. On shared cores, 41740094 sent 1.35 to 1.57 in 6 runs, and c065e3ca 1.45 to 1.54 in 10.
Side by side, the two sent 1.35, 1.41 and 1.39 against 1.51, 1.45 and 1.45, and then 1.47 and 1.57 against 1.47 and 1.53. `repair` sent 1.39 at 41740094.
