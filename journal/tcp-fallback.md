# Reading and writing where UDP is blocked

**Problem.** On a network that drops UDP, every command failed after 30 s and did not say why. A browser has no UDP
at all. Nodes accept carriers, but a caller has to dial them, to reach the nodes that have none, and to know when UDP is
the cause of silence.

Figures are for a new reader of 100 MB from 120 real nodes, on a link of 50 Mbit/s with 100 ms and 3% loss each way
(`bench/carriers`). Those of the options are single runs on a busy machine, and include the fallback.

## Where the carriers go

| Option | Outcome |
|---|---|
| A socket that dials on the first write, and holds the newest datagram meanwhile | Not built. The handshake's timer would run during the dial, and the held packet would give an RTT sample of up to one timeout too much |
| **The transport asks the pool to open a carrier, and is told when that changes** | Nothing is held. A dial starts its handshake, and a session repeats its unacknowledged frames, when the carrier is open. A refused connection fails the call in one round trip |
| Ending all sessions at a change of path | Not built: uploads in progress would fail. A peer keeps its UDP address on a carrier, so the existing migration moves its session |

A failed dial is not reported to the routing table. The node may only have a closed TCP port, and a storage node
would tell its neighbors that it is down.

## Peers without a carrier

A node of another address family was already listed as attached to whoever lists it, and the downloader, the writer and the voters'
client handle that. Carriers use the same path. The caller converts the contact, not the sender, because only the caller knows
which dials have failed. With one reachable node and all other dials timing out, a name first took 10 to 15 s, and sometimes timed out: each dial used
8 s of a call's 10. A voter whose carrier takes twice the usual time is now called through a connected peer, and the name takes 2.3 to 3.3 s.

Wrapping each call in `RELAY` below the downloader was rejected. The downloader would not know that those bytes are sent twice, and
`FIND_NODE` cannot be relayed. A voter of a5fea08 does not sign its reply, so a relay could forge its denial: it is not asked.

## Detecting the block

Silence alone cannot tell a firewall from loss, an outage or a dead peer. A carrier that opens shows that the link and one peer are up,
so UDP is blocked if that peer, and all others, ignore probes at the same time. A probe is a packet of an unknown session, which every
release answers with a reset. Only replies count, since a firewall may drop one direction.

| Option | Time to the fallback at 100 ms, in virtual time |
|---|---|
| Probe, wait 200 ms, dial, then send 10 rounds of probes | 1.36 s at the start, 1.43 s later |
| **Send the 10 rounds during the dial, and again only if it has repeated its SYN** | 0.69 s, 0.85 s |

Acknowledgments on accepted carriers first counted as proof that UDP works, so 4 of 4 blocked nodes that served a TCP reader never switched (F852). Without them, 4 of 4 answered over TCP after 1.2 s at most.

## Reading

The link carries 45.7 Mbit/s of payload over TCP with that loss, or 17.5 s for the file.

| Step | BBR, Mbit/s | Link bytes per byte | Dials | CUBIC, Mbit/s |
|---|---|---|---|---|
| The downloader unchanged | 34.5, 35.1 | 1.42, 1.37 | 77, 82 | 22.8 |
| Capacity = mean rate, gain 1.3; one more RTT of latency; probes allow for the set-up | 36.7 | 1.18 | 44 | |
| With the faster detection | 38.9 | 1.18 | 45 | **4.9** |
| The capacity decays over 30 s | | | | Under 17.7 |
| The same with a gain of 1.5; of 1.8 | 39.3; 39.2 | 1.19; 1.30 | 49; 56 | Under 17.7; 22.8 |
| A gain of 1.5 without the allowance for the set-up | 37.6 | 1.18 | 67 | |
| A gain of 1.5 without the added RTT | 36.7 | 1.18 | 45 | |
| A gain of 1.3, and a range is charged over its whole expected time | 39.0 | 1.18 | 47 | 20.8 |
| The same with a gain of 1.4, on idle cores | 39.6, 39.5, 39.8 | 1.20 | | **13.9** |
| The same with 1.8 | 35.2 | 1.33 | 58 | 22.6 |
| **1.4, and 1.8 while most outstanding bytes are late** | 39.4, 39.5 | 1.20, 1.19 | 47, 45 | 21.4, 23.1 |
| The same on idle cores | 37.6, 40.0 | 1.28, 1.19 | | 22.5 |

TCP releases everything behind a lost segment at once. The unchanged estimate took those bursts for 80 to 250 Mbit/s, and had up
to 25 MB outstanding. Ranges became overdue and were repeated through relays, and a fifth of all segments overflowed the queue.

A wrong guess was that the mean rate is the capacity. Under CUBIC each connection gives about 0.55 Mbit/s, so the sources limit that rate. The lower capacity
admitted fewer of them, and fell to 0.4 Mbit/s. What remains under CUBIC is that rate times about 45 holders; only more
connections to each would raise it. What remains under BBR is the start: 0.7 s to fall back, and 4 round trips each to the manifest's and the chunks' holders.
Over UDP, the same reader gets 43.7 to 44.7 Mbit/s.

## Writing

`put` of 20 MB on the same link takes 8.4 s over UDP.

| Option | Seconds | Link bytes per byte, parity included |
|---|---|---|
| The transport's estimators unchanged | 23.9, 20.3 | 1.40 |
| Each session is paced at twice what TCP delivers | 32.8, 20.5 | 1.39, 1.52 |
| The uplink too | 15.3, 12.7 | 1.49, 1.62 |
| **Both at 1.5 times** | 13.8, 16.5, 15.2 | 1.44, 1.43, 1.50 |

The estimators took TCP's stalls for queues, and kept a path or the whole uplink near 3 Mbit/s for 15 s. About 3 s pass before
the first byte, in dials to the nodes near each key. A node that serves an accepted WebSocket still uses its own estimators.
