# A route for every caller

## The problem

The emulator gives each host one IPv4 address and one socket, so the faults of real networks went unseen. `integration/`
now runs the binary in network namespaces. These are single runs on a shared machine, with no added delay.

| Case | e0607f3 | Now |
|---|---|---|
| The last holder's router loses its port forward | Timeout | Read in 7.4 s at once, and in 0.1 s after the node has switched to relays |
| Nodes listed at their second address, client behind NAT | No peer answers | Works |
| Single-stack reader; the last holder is dual-stack or of the other family | 3 of 4 cases time out | 0.1 to 1.9 s |
| 1 live bootstrap peer in 30 | `put` fails | `put` works; `get` in 0.3 to 1.7 s |
| MTU 1,240 | No peer answers | Works |

## Testing an address

In a small network a node has contacted every prober, so each test was inconclusive, and the last success stood for ever. A
prober now pings from a new socket. That alone would turn every node into a NAT node in a network whose firewalls admit only
the node's port, so a prober first shows that its new socket reaches somebody.

We first planned to attach every node with a port forward, or with an untested address, to 5 relays. That is one more exchange
a second. Its neighbors already ping it within the lifetime of a mapping, so a flag in its record gives the same route for nothing.
Our mistake: lookups took the first route that they found, so a slow node lost to its own relay. They now prefer the address.

The emulator has no second socket, so its small networks stay inconclusive. Among 100 emulated nodes, 95 were confirmed.

## Two families

A contact has a fixed layout with one address. Listing a node twice would push answers past one datagram, and would not help a
reader that shares no family with the holder. A reader that chose a relay by itself, below the lookup, would take the relay's answer
as authenticated. So the sender of a list adapts it to the caller, with flags that the first release already knows.

## The router's table

`conntrack -L` on Linux 6.18 showed 29 s left for a flow that had lasted 1.2 s, and 119 s for one of 2.4 s. The figures below are
calculated for a client's 1,000 entries. None was measured on a network large enough to reach the limit.

| Design | First burst | Sustained, short / long flows | Longest wait between dials |
|---|---|---|---|
| Token bucket for 30 s (before; 1,371 entries were seen) | 300 | 24 / 24 a second | 42 ms |
| Token bucket for 120 s | 300 | 6 / 6 | 170 ms |
| Count entries, and stop at the limit | 1,000 | 33 / 8 | 120 s |
| Count entries, and pace above 640 (chosen) | 640 | about 22 / 8 | 330 ms |

The cost is real: at 25 new nodes a chunk, a long upload from behind NAT into 20,000 nodes is limited to about 11 Mbit/s if all its
flows are long. Only contacting fewer nodes for a chunk, or finishing with each within 2 s, raises that.

## MTU

A smaller base size would not have helped, because released nodes drop an initiation below 1,232 bytes. Linux's default mode,
which fragments above the known path MTU, would let MTU probes succeed in fragments. The socket therefore clears the
don't-fragment flag for datagrams up to the base size, and sets it for larger ones. ACKs take either, so a bulk transfer never switches.
