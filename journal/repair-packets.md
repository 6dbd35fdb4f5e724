# Repair packets

## Problem

At 1,000 Mbit/s and 3% loss, a download's last range took 220 ms from 80% to complete, against 20 ms without loss. That was two thirds of the time after the last
request. A range of 180 packets almost surely loses one, and one of its five retransmissions is lost again in one case of seven.

## The code

| Option | Outcome |
|---|---|
| A code over a session's packets | Not built. It covers several ranges at once, but needs a copy of every sent packet, shorter packets, and hides losses from congestion control |
| Symbols of one packet each, within a body | Not built. ACKs, headers and MTU probes shift the fragments, and a lost packet then erases two symbols |
| Columns of rows that are at least one packet long (chosen) | A lost packet erases each column at most once wherever it begins, so the body's packets are unchanged |
| GF(65536), for one group of any length | Not built. Wider rows keep a 1 MiB range within GF(256), and spread a burst |

Each lost packet splits the columns into further bands with different erasures. The library's decoder would invert a matrix of all 192 rows for each band, so we use its
vectorized multiplication, and solve only for the missing rows. One core of a shared machine encodes 1 MiB for 3% loss at 1.4 GB/s. It decodes at 0.5 GB/s, with the test's copies
(`go test ./internal/fec -bench .`). That is too slow for every range of a fast reader, which is one more reason to protect only the last ones.

The responder holds back the retransmissions that the rows replace. Otherwise it would send nearly all of them, since a gap is acknowledged before the response is recovered.

## Who asks

The first rule added a row while it cost under a twentieth of the expected wait that it saved. That admitted links of 2 to 8 Mbit/s with an RTT of 2 s, whose ranges have one or two blocks.
In 32 such cases of the `AnyLink` sweep, one run each:

| Rows | Send ratio | Slowdown |
|---|---|---|
| None | 1.16 | 2.23 |
| With the RTT counted up to 250 ms | 1.27 | 2.39 |
| Up to 100 ms | 1.20 | 2.22 |
| And only from 60 Mbit/s (chosen) | 1.17 | 2.11 |

A gateway with 2,000 streams at 50 ms then asked for rows on nearly every range, without any loss: each short stream was near its end, and skipped packet numbers counted as loss.
The rate in that rule is now one stream's share of the downlink, and a loss under 0.6% gets no rows.

Rows for hot chunks took a crowd of gigabit readers from a mean of 3.42 to 3.30, and its send ratio from 1.37 to 1.42. They stay off.

## When the rows do not suffice

The slowest downloads then had ranges with rows that still took 3 more round trips: the reader's queue had overflowed for 100 ms, and dropped the end of a flight with its rows.
`TestResponseRecoversFromAnOverflowInOneFurtherRound` drops a response of 180 packets from the given one on, and 3% of the rest. Round trips:

| Each on top of the last | From packet 20 | 100 | 170 |
|---|---|---|---|
| Rows alone | 14.0 | 7.3 | 3.6 |
| One flight's signs of a bottleneck are dismissed | 4.8 | 4.6 | 3.6 |
| Two PINGs after the flight | 5.0 | 3.5 | 3.5 |
| Lost rows are retransmitted too | 2.6 | 2.6 | 2.5 |

The first change matters most. The holder took the overflow for a slow path, and paced the retransmissions at a few packets a round trip.

## Results

Virtual time, readers of 1,000 Mbit/s. Slowdowns are p50 / p90 / p99.

| Run | Rows | Slowdown | Mean | Send ratio |
|---|---|---|---|---|
| `peak-cold` on 250 nodes with the reader of a5fea08; seeds 1 and 2, 175 downloads | No | 1.44 / 2.19 / 3.06 | 1.55 | 1.155 |
| | Yes | 1.40 / 2.16 / 2.78 | 1.48 | 1.170 |
| `reader-mix` with the new ramp-up and scheduler; seeds 1 to 3, 236 downloads | No | 1.26 / 1.66 / 2.05 | 1.30 | 1.161 |
| | Yes | 1.19 / 1.52 / 1.88 | 1.21 | 1.175 |
| The same, and the emulator loses no packet of up to 1,260 bytes | Yes | 1.15 / 1.48 / 1.84 | 1.18 | 1.154 |

The last row bounds what any protection of handshakes, first flights, requests, ACKs and manifests could gain: 0.03, or 0.06 for new readers, where a repeat moves the mean by 0.01 to 0.02.
Requests are already sent twice, and a lookup asks several nodes at once. A second initiation would double what a new reader's slow uplink has to send first, so we added nothing.
Response headers are covered by the rows.

A download's last range still needed a retransmission in 47% of those downloads. It mostly had rows, or had none because the measured loss was above 16%. Of 4,231 responses with rows,
94% needed no retransmission, and 0.8% lost over 15% of their packets, mostly beside a queue of 20 ms or more. So what remains are overflows at the reader, which no affordable number of rows covers.
Asking for rows earlier, or for the whole last second, left the mean at 1.20, and raised the send ratio by 0.03 and 0.04.

The command is `lumen-lab run scenarios/reader-mix.toml --virtual --seed N --set 'clients.downlinks=["1000Mbit"]'`.
