# Filling the uploader's uplink

## The problem

The goal is 70% of the uplink as saved bytes during `peak`; it was 35-45%. The metric is right: chunks count
when they are saved, and each uploader puts one file after another. Headers and 3% loss leave 92.5%, and a
40 Mbit/s uploader sends an average file in 16 s, so it may be idle for at most 5 s per file.

A trace of every copy (1,000 nodes, few readers, ratio 0.54) showed a median of **14.7 s** between a file's
last byte and its last receipt, and 1 s more for the manifest. The uploader's congestion control was not the
cause: alone, it saves 120 MB in 29 s at 40 Mbit/s, 26 s of which are the bytes.

| Cause | Evidence |
|---|---|
| The NAT replica went through whichever relay answered first | Through a home relay: 5.7 s at the median, and 14 of 80 reached the 15 s timeout |
| The first holder was overloaded, or a home node | 6% of chunks waited up to 15 s, and then queued behind 15 others for a second copy |
| A dead target | 5 s, for 5% of chunks |
| A full disk was forgotten after a minute, and took whole chunks again | Up to 13 of 168 first copies |

## Results

All in virtual time, with cryptography stubbed out for speed. *Light* is `peak` with 300 nodes, 10 uploaders
of versions 2 and 3, 0.2 downloads/s and 100 s measured. *Loaded* has 5 uploaders, 2.9 downloads/s of up to
120 MB, and 80 s. With so few files, a difference of 0.02 is noise.

| | Light, seeds 1, 2, 3 | Loaded, seeds 1, 2, 3 | Loaded, slowdown p99 |
|---|---|---|---|
| Before | 0.56, 0.51, 0.51 | 0.63 (seed 1) | 1.18 |
| Spare rates, relay choice, hedging, late lookups | 0.75, 0.76, 0.72 | | |
| Also the manifest's early lookup, and three always-on holders | | 0.76, 0.74, 0.71 | 1.13, 1.18, 1.15 |
| Also the disk probe, and asking farther targets | 0.77 (seed 1) | 0.78, 0.72, 0.75 | 1.13, 1.21, 1.15 |

Each change by itself, as the final code without it (light, seed 1, 0.77 with all):

| Without | Ratio |
|---|---|
| Spare rates in `PEERS` (always-on is then the only hint) | 0.70 |
| Hedging of late copies | 0.70 |
| The choice of relay and NAT node | 0.71 |
| The manifest's lookup before its children are saved | 0.74 |
| Admission, which starts a lookup at most 4 s of uplink ahead | 0.74 |
| A fast forwarder in the fourth place | 0.77 |

The last gains nothing here, since three always-on holders nearly always include a fast one. It stays for the
chunks whose first four targets cannot forward, of which the writer would send every copy. `lumen put` of
800 MB peaks at 158 MB of memory.

## What failed

| Attempt | Result |
|---|---|
| Hedging the writer's own copy after 1.2 s without progress | It fired for a body queued behind another in the same session. It now needs an idle uplink |
| Hedging after 2.5 s whenever the writer is idle, with a more optimistic spare rate | Loaded 0.70, 0.72, 0.74: the forwarder usually won anyway |
| Two copies first, so that new holders send the rest, with later hedges | Loaded 0.69, 0.70, 0.71: the second forwarders were slower, and dead targets were found a stage later |
| Fewer bodies at once, later hedges and the optimistic rate | Loaded seed 3: 0.70 against 0.71 |
| Choosing a farther always-on node by its default rate | It beat nodes that had reported a true rate, and was often full or overloaded |

Storing a manifest beside its children would save another 0.5 s, but a manifest must imply its chunks.

Before the disk probe, 1,000 nodes gave 0.64-0.68 in virtual time and 0.50 in one real-time run. The difference is
not explained: 200 nodes with few readers gave 0.73 in real time, at 40 Mbit/s.

## Forwarding while the body arrives

`peak` on 1,000 nodes still gave 0.67-0.75. We traced every copy in virtual time, with stubbed cryptography, at
54206c1: 300 nodes, 2.8 downloads/s of up to 120 MB, no lookup stream, and 12 uploaders, which is 2.7 times the
upload load of `peak` per node. *Long* runs measure 100 s after 30 s, and *short* ones 45 s after 15 s.

Mean seconds per finished file of versions 2 and 3, before → after (long, three seeds together):

| Uplink | Files | Bytes at 100% | First lookup | Sending below 92.5% | Last byte to last receipt | Announcement | Manifest | Ratio |
|---|---|---|---|---|---|---|---|---|
| 40 Mbit/s | 42 → 52 | 11.7 → 12.4 | 0.4 | 1.0 | **6.3 → 2.9** | 0.2 | 0.7 → 0.5 | 0.55 → 0.68 |
| 20 | 21 → 23 | 25.0 → 24.3 | 0.6 | 2.0 | 4.9 → 2.4 | 0.2 | 0.5 → 0.7 | 0.71 → 0.76 |
| 10 | 17 | 40.3 | 0.6 → 0.7 | 1.7 → 2.2 | 3.7 → 1.6 | 0.2 | 0.7 → 0.6 | 0.80 → 0.82 |
| 5 | 6 | 54.2 | 0.9 → 1.0 | 2.8 → 2.6 | 12.2 → 5.4 | 0.2 | 0.7 → 0.8 | 0.72 → 0.79 |

Version and NAT mattered little: at 40 Mbit/s, version 2 had 0.51 against 0.56, and strict NAT the same as none. An
always-on target reported a median spare rate of 24 Mbit/s, and a file waits for the slowest of its last chunks.

So a holder now sends the body on as it arrives, its targets do the same, and so does a relay. The bytes are
unverified on the way, but each signer verifies its own copy. No message changed.

*Delay* is the mean time from the end of the writer's copy to the fifth receipt, at 20 and 40 Mbit/s, over 60-400
chunks a run. It is more precise than the ratio, which one slow file moves by 0.04. Seeds 1, 2, 3:

| Short runs | Delay, s | Ratio |
|---|---|---|
| Before | 4.18, 4.50, 4.09 | 0.76, 0.75, 0.66 |
| The first holder and relays stream | 1.85, 1.57, 1.96 | 0.78, 0.81, 0.69 |
| Also targets with 12 Mbit/s to spare, as a tree | 1.33, 1.82, 1.51 | 0.81, 0.80, 0.74 |
| Failed: no tree, and the next body starts only when the whole queue is short (seeds 1, 2) | 2.25, 2.04 | 0.75, 0.83 |

| Long runs | Delay, s | Ratio | Slowdown p99 of about 280 | Send ratio: downloads; all traffic |
|---|---|---|---|---|
| Before | 4.20, 3.78, 4.05 | 0.63, 0.73, 0.64 | 1.18, 1.17, 1.13 | 1.099, 1.098, 1.081; 1.118, 1.114, 1.104 |
| The tree, with relays that buffer | 1.60, 1.89, 1.50 | 0.74, 0.79, 0.73 | 1.17, 1.18, 1.16 | 1.105, 1.098, 1.090; 1.108, 1.115, 1.104 |
| **Chosen:** relays stream too | 1.40, 1.78, 1.42 | 0.75, 0.75, 0.74 | 1.19, 1.17, 1.15 | 1.104, 1.098, 1.086; 1.105, 1.115, 1.098 |
| Failed: only targets with 20 Mbit/s to spare forward | 1.64, 1.52, 1.61 | 0.75, 0.81, 0.75 | 1.30, 1.15, 1.15 | 1.103, 1.102, 1.086; 1.106, 1.112, 1.096 |
| At f784738, with its better uplink estimate (70 s; seeds 1, 4) | 3.67, 3.68 | 0.73, 0.72 | 1.13, 1.16 | 1.085, 1.096; 1.107, 1.109 |
| The same with streaming | 1.20, 1.49 | 0.80, 0.79 | 1.14, 1.15 | 1.094, 1.100; 1.109, 1.111 |

On 54206c1, the slowest download of seed 1 was 1.35-1.51 in all six runs with streaming, and 1.15-1.20 in the two
without. Those that we examined stalled for a second on their last blocks, at 41-46 s, when several nodes become
overloaded. We did not find the cause; it did not occur on f784738.

## A short window

Seconds 25-55 of the long runs without streaming give 0.71, 0.72, 0.60, and seconds 60-130 give 0.61, 0.73, 0.65: the
window itself has no visible bias. But a worker reports saved chunks only when its upload or the worker ends. Counting
only the uploads that had ended by 90 s, as for a run that is killed then, gives 0.71, 0.62, 0.51.

## What remains

- At 40 Mbit/s a file still ends with 2.9 s of waiting, for a forwarder that has become slow or a dead NAT target.
- A client behind NAT dials 24 new nodes a second, and a chunk takes 25 or more in a large network. By calculation,
  that limits it to 32 Mbit/s or less. A network of 300 nodes cannot show this.
- A caller that has several files should put them concurrently, or as one directory.

## Slow links

Times are multiples of the time of the bytes, at 128 kbit/s with 3% loss, in virtual time.

| Case | Before | Change | After |
|---|---|---|---|
| 16 chunks of 20 kB | 6 refused: 80 bodies shared the link, and each seemed stalled | A body's stall timer runs at its share of the uplink | 1.3-1.5 |
| One chunk of 400 kB; of 1.7 MB | 3.26; 2.16: the uplink estimate began 13 times too high, so the copy was hedged over the same bottleneck | Failed: no hedge while the estimate is unknown. It is known, and wrong, after 0.25 s | 2.27 |
| | | An advancing copy is hedged only if some body has been twice as fast | 1.27; 1.12 |

The price is that an upload of one chunk waits for a target with a slow downlink.

## The router's table

A lookup and an announcement touched about 25 new nodes twice, which held 25 NAT entries for 120 s for each chunk. A writer
behind NAT with 256 sessions now asks the 3 closest and its targets, about 7. On 700 nodes, where the table is not yet the limit,
uploads at 20 and 40 Mbit/s used 0.67-0.68 of the uplink both ways. The gain on 20,000 nodes is calculated, not measured.

## One estimate for hedges

Three stacked conditions decided a hedge, one on a rate that never decayed, and ten constants were in Mbit/s. A copy is now hedged
if its remaining time is twice that of a new one on the idle uplink, and forwarders are compared by transfer time. With real
processes on 150 nodes, uploads had 0.81 and 0.81 of the uplink before, and 0.80 and 0.81 after (seeds 1 and 2).

| Fault of the first version | Change | Before | After |
|---|---|---|---|
| While all nodes were slow, hedges added replicas | A copy is late only after twice the longest silence of a successful one | 70 surplus replicas of 776 chunks | 14 |
| At 128 kbit/s, a dip of the send rate or an expired sample started a copy of minutes | The idle rate is averaged over a quarter of the copy's time | Worst of 12 runs: 2.34 times the time of the bytes | Worst of 50: 1.50 |
