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

## What remains

**Full `peak` still misses the goal.** Before the disk probe, 1,000 nodes gave 0.64-0.68 in virtual time and
0.50 in one real-time run. The difference is not explained: 200 nodes with few readers give 0.73 in real time,
at 40 Mbit/s. Under load a file still ends with about 4.5 s of forwarding, because readers outweigh uploads 12
to 4 on the forwarder. Forwarding while the body arrives would save over a second, but needs streamed bodies
in the transport. A caller that has several files should put them concurrently, or as one directory.
