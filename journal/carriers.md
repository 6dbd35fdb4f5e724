# Accepting carriers

**Problem.** Browsers have no UDP socket, and 3 to 5% of networks block UDP. A prototype ran WebRTC and WebSocket in a process beside
each node, on pion's DTLS and SCTP. It opened a channel in 4 round trips, took 4 to 14 CPU seconds of the nodes for 100 MB and 170 kB for a
carrier, and had no limits. Carriers had to move into the node without costing its UDP path anything.

Browser figures are from headless Chromium and Firefox, in network namespaces behind a user-space emulator with a round trip of 100 ms.

## DTLS and SCTP

| Option | CPU for a byte | Outcome |
|---|---|---|
| pion's stacks | 83 to 92 ns, to send and receive it, with an echo by the option below | Goroutines, allocations and a system call for each packet, and queues that the transport does not need |
| **pion's handshake, then our own records and SCTP framing** | 1.6 to 1.9 ns to send it, of which the socket takes 0.8 to 1.0 | Chosen: in place, and a train stays one GSO write (`BenchmarkWrite`) |
| Our own handshake too | | Not built: it is the part with the corner cases, and runs once |

The library exports keys only through its key log, and only 28 of the 32 bytes of the peer's random value, so that is read from the
ServerHello. The tests use pion's complete stacks as the peer. In a network of 60 nodes, a browser's download of 100 MB cost
the nodes 4.4 CPU seconds beyond their idle use, and a native one 3.3.

## Round trips

The prototype's node was the DTLS server. As the client, it sends its first flight with the STUN response, and SCTP's INIT with its
last flight. A channel then opens in 3 round trips: 315 to 345 ms instead of 418, and 420 to 580 ms over ICE-TCP.

At 3% loss, 4 of 160 channels took 1.4 s, which matches the browsers' SCTP timer. With the setup's replies sent twice, the slowest of 200 took 640 ms.

A browser checks UDP and TCP at once, and may move between them. So a channel belongs to the ICE agent, not to an address.

## The browser's acknowledgements

The node never retransmits, so it has to abandon lost TSNs. Upstream bytes, as a share of the data, at 100 Mbit/s and 3% loss, equal in both browsers:

| Option | SACKs for each packet | Share |
|---|---|---|
| FORWARD TSN in answer to a SACK with gaps | 1, with about 20 gaps | 11.5% |
| **FORWARD TSN in every packet, which skips a TSN** | 0.5, without gaps | 3.1% |

The second makes the browser discard reordered packets, which it reports as duplicates. Above 1 in 64 the sender returns to the
first. With 3 ms of reordering jitter, 94% of the packets were then delivered, against the link's 97%.

## Addresses

A carrier with its plain remote address would collide with a UDP peer, and reachability tests would trust it. Inside the transport it has an address in
the discard-only block with a zone, which no packet or message can contain. Everything above sees the remote host with port 0: scopes and failure
domains stay right, and even a5fea08 does not dial it. Each path has its own address, so the transport's migration challenge stops a browser from directing data at
a forged source.

The base datagram of 1,232 bytes made IP packets of 1,333, which a path with an MTU of 1,280 drops, after a handshake that succeeds. A session on a carrier now starts below that.

## Advertising

Released builds accept no further bytes in a list of contacts, and annotations reach only two kinds of list. The two spare flags reach all of them, but cannot name a port.
So TCP is at the UDP port's number or at 443, the only other one that proxies need. a5fea08 clears the flags, so a node takes snapshots from nodes with carriers, and signed records from the others.

The TCP test believes only a token that arrives at the node's own listener. A prober's report alone would advertise any web server on port 443.

## Cost to UDP

Only the first byte of a train is examined. `bench/throughput`, case `holder-3`, 1 GB, alternately on a busy machine:

| | Gbit/s | CPU s/GB |
|---|---|---|
| With carriers | 8.3, 9.4, 7.7 | 2.14, 1.93, 2.30 |
| Without | 7.6, 8.6, 7.4 | 2.46, 2.14, 2.29 |

A lone idle node took 397 and 406 ms of CPU a minute with carriers, and 416 and 411 without. An open data channel takes 6 kB and no goroutine, and a WebSocket 70 kB.

## The reader in a browser

Chromium saved 100 MB from 60 nodes, 18 of them behind strict NAT, at 200 Mbit/s and 3% loss, on 5 cores. Its worker thread was the bottleneck.

| Change | Mbit/s | Bytes on the reader's link, both ways, for each byte |
|---|---|---|
| Before | 115, 93, 89 | 1.36, 1.39, 1.56 |
| **No repair rows**, whose decoding took a quarter of the worker's time | 131, 122, 132; later 128, 128, 127 | 1.32 to 1.39 |
| And arrival times assumed to be 12 ms off, not 1 | 118, 126, 125 | 1.35 to 1.38 |
| Or 40 ms off | 133, 126, 126; later 133, 114, 123 | 1.18 to 1.34 |

A browser has no kernel timestamps, so messages that arrive while its worker is busy look like a burst, and the link's queue drops 2,000 to 11,000 packets.
A larger allowance for that error looked like the remedy, but was not kept: it saved few bytes, and Firefox fell from 116-129 to 107-121 Mbit/s in four pairs of runs.
ChaCha20-Poly1305 is now the largest item, at a fifth of the worker's time. Passing datagrams to Go every 8 ms instead of 2
changed nothing (120-126 against 121-126 Mbit/s). At 50 Mbit/s, Chromium read at 41.7, 40.4 and 40.9, Firefox at 39.5, and Chromium over ICE-TCP at 30.1.
