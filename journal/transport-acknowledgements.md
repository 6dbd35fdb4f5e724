# Acknowledgements

## Problem

At 3% loss on a 1 GB transfer, one lost packet near the front triggers mass retransmission and
throughput collapses. That is two faults, and each is enough by itself.

| 100 Mbit/s, 100 ms, 3% loss | Of the loss-adjusted link | Send ratio | Received twice |
|---|---|---|---|
| Cumulative ACKs, Reno (the control run) | 0.8% | 1.35 | 24% |
| Cumulative ACKs, our controller | 2.9% | 7.35 | 583% |
| ACK ranges, Reno | 0.9% | 1.10 | 0.05% |
| ACK ranges, our controller | 96.0% | 1.076 | under 0.01% |

`Controls.CumulativeAcks` is go-back-N at the sender. With one packet dropped 20 kB into 4 MiB on an
otherwise lossless 50 Mbit/s path (`measureEarlyLoss`):

| Dropped | Ranges: resent, time | Control run: resent, time |
|---|---|---|
| nothing | 0, 809 ms | 0, 809 ms |
| the packet | 1,443 B, 809 ms | 619 kB, 912 ms |
| and three of its retransmissions | 5,772 B, 810 ms | 2,560 kB, 1,339 ms |

## What QUIC's ACK ranges taught us

These come from RFC 9000, RFC 9002 and the sources of quic-go, QUICHE and libutp.

- **List what arrived, newest first.** Early gQUIC listed missing packets, so an overflowing list had to
  hide newer arrivals. A bitmap after the first hole, as in libutp, cannot describe a window with 26
  holes per round trip. A truncated positive list is merely incomplete.
- **Never reuse a packet number.** Every RTT sample and every loss is then unambiguous.
- **A timeout declares nothing lost.** It sends a probe, and the probe's ACK tells what is missing.
- **Flow control by stream offset holds credit behind a hole.** We write fragments at their offsets and
  grant per message.
- **Skip packet numbers** to catch a receiver that acknowledges what it never got.

## Where we differ

- **No ACK of ACKs.** A pure receiver would need a PING per round trip. Repeating each packet in 12 ACKs
  keeps duplicates under 0.01% with 30% of ACKs lost. Loss in bursts is the weak case: at 5 Mbit/s there
  are so few ACKs that a burst covers a long time, and runs had up to 1.2% duplicates.
- **A receive timestamp and a `shared` bit** in every ACK, for the
  [congestion controller](transport-congestion-control.md).
- **The sender asks for an immediate ACK** at the end of a flight, so the probe timeout needs no allowance
  for ACK delay. With the RFC's initial variation the first timeout would be 3 RTT; ours is 1.33.

## Wrong guess

We first remembered the last four skipped numbers. At 1 Gbit/s and 400 ms there are about 60 skips in
flight, so all four were still on their way, and a receiver that only hid its losses was never caught. A
flaky test showed it. Now a number is skipped only after the previous one has been passed.
