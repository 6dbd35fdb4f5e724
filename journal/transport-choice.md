# Our own transport

## Problem

Nearly every chunk of a download is on a peer that the reader has never contacted, and is fetched
within a second or two at 3% loss. A transport that spends a round trip on its handshake and then
starts from ten packets takes longer to start than to transfer.

## Options

100 Mbit/s, 100 ms, 3% loss each way, in virtual time (`go test -C bench ./transfer -v -compare -trials
100`). The short transfer is on a new connection and includes the handshake.

| Transport | 1 GB, Mbit/s | Send ratio | 4 MiB p50 | p99 |
|---|---|---|---|---|
| quic-go 0.67 (NewReno, no hook for another controller) | 1.0-1.1, stopped after 2 min | 1.083 | 31.1 s | 36.2 s |
| Hysteria's fork of quic-go, with BBR | 87.5-87.7 | 1.085 | 1.23 s | 1.51 s |
| Ours, server just restarted | 92.7-92.8 | 1.076 | 0.78 s | 1.16 s |
| Ours, server has served before | 92.8-92.9 | 1.080 | 0.66 s | 0.93 s |

Without loss the four take 0.94, 1.03, 0.67 and 0.55 s. The fork's BBR sender is in an internal package,
so it was measured through Hysteria's proxy, with its handshake counted as one lossless round trip,
which favors it. Its packets may be smaller than ours: stock quic-go was given 1,452 bytes, and the proxy
has no such setting.

Kernel TCP with BBR and 16 MiB buffers reached 85.7-86.0 Mbit/s beside our binary's 88.1-89.0 on a real-time
emulator. It needs tuning that a volunteer will not do, and a second kind of NAT traversal.

The fork would have solved the collapse. It would not have given us the three things that halve a short
transfer or that other parts of the node depend on: the request in the first packet to an unknown peer,
one rate model and one scheduler for all sessions, and idle sessions without a goroutine.

## Smaller decisions

- **The reply is a data packet after the Noise message, not its payload.** The response is then fixed
  bytes that can be computed without the lock and repeated without a key exchange.
- **The attempt number is outside the Noise message,** so a retransmission is byte-identical, and the
  first RTT sample is still unambiguous.
- **MTU probes carry data.** Padding the initiation to 1,472 bytes would have cost 280 ms on every PPPoE
  path. Not built.
- **No forward error correction.** Among 4 MiB's last round trip of packets about 26 are lost, so one of
  their retransmissions is lost in half of all transfers. Sending those twice costs at most 1% of that
  transfer (send ratio 1.086, against 1.076 in steady state).

## CPU

Per full packet on one core of an AMD EPYC virtual machine: AES-GCM takes 0.6 µs to seal
(`BenchmarkPacketCipher`) and ChaCha20-Poly1305 0.9-1.1 µs. The cipher alone thus bounds a sender at
19 Gbit/s. A profile of five serving nodes on loopback shows what remains:

| Share of a serving node's CPU | |
|---|---|
| `sendmmsg` with GSO, which on loopback includes delivery | 19% |
| AES-GCM | 13% |
| The rest of the transport: copying, sent-packet records, ACKs | about 29% |
| Reading the chunk file | 14% |
| Verifying its blocks | 13% |
| The Go scheduler and the rest | 12% |

The host's load average was 70 on 32 cores for that profile, which makes every cache miss count.

At home rates the cost is wakeups, not packets: a Go timer that expires costs more than a hundred sealed
packets. So one goroutine does a whole pass per wakeup, bursts last 10 ms, and ACKs cover 16 packets.
Sending the next burst early when an ACK wakes the process anyway cut timer wakeups from 100 to 78 per MB
but raised the uplink queue's p95 from 34 to 42 ms, and was dropped.

The first version allocated two objects per packet under CPU load, and nobody saw it in virtual time. A
pacer that makes up for a late timer runs 8 ms behind the clock, which the sampler took for an idle gap.
`BenchmarkLoopback` showed it as 180-370 allocations per 256 KiB range, against about 20 now.
