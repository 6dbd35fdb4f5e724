# A process that is short of CPU

## Problem

When the host saturated, goodput fell to nothing. A reply that waited 200 ms to be read looked lost, so
the reader probed other holders, looked up routes to all of them, and the transport retransmitted. Each
reaction took CPU. `peak-small` on 3 cores sent 171,000 `FIND_NODE` and finished no download.

## Design

The transport averages how long packets and timers wait for the process, over 500 ms, with each sample
weighted by the time that it covers. Below 20 ms nothing changes, so a healthy node and a run in virtual
time behave as before. Above it, the timeout margin is four times the average, and:

| Part | Reaction |
|---|---|
| Transport | Probe, ACK and dial timeouts grow by the margin. Dials are spaced by a 16th of the lateness. Handshakes may take half of the CPU that the process actually gets, and the rest are answered Busy. |
| Lookups, downloads | Hedges wait for the margin, and polling slows down. A chunk looks for two holders, one route at a time, and reports no starvation. |
| Downlink | The gain is at most 1.3, so outstanding bytes shrink. Ranges have at least 8 blocks. Only a quarter of the time counts toward a fetch's timeout. |

## Steps

One run per cell. Other work shared the machine's caches and changed the CPU's speed by a third, and
other changes landed between the rows, so only large differences mean something. The figures are the
share of successful downloads, and `lost_after_ack`.

| Code | `peak-small`, 3 cores | `peak-small`, 2 cores | `growth`, 3 cores | `growth`, 2 cores |
|---|---|---|---|---|
| d22c77d | 0%, 101 | 0%, 116; seed 2: 0%, 138 | 33%, 1,225 | |
| [Fewer wakeups](cpu-per-packet.md) | 65%, 42 | 0%, 123 | 96%, 57 | 49%, 916 |
| Margin, rationed probes, gain limit | 100%, 0 | 38%, 5 (cut off after 40 s) | 100%, 0 | |
| Slower fetch timeout | | 96%, 2 | | 48%, 861 |
| Ranges of 8 blocks | | 96%, 2, with 46% fewer `GET`; seed 3: 70%, 22 | | |
| Lateness of a stalled pass; spaced dials; slower polling | | 100%, 0; seed 3: 100%, 0 | | 35%, 1,084 |
| Handshakes limited by the CPU obtained | 100%, 0 | 100%, 0; seed 3: 100%, 0 | 100%, 0 | 74%, 289 |
| 173d609 | | 100%, 0 for seeds 1 to 3 | 100%, 0 for seeds 1 and 2; 99.3%, 9 for seed 3 | 36%, 646 |

`peak-small` has seed 1 and `growth` seed 3, unless noted. At 173d609, `peak-small` on 2 cores costs
22 µs a packet, less than on an idle host because batches grow, and 1 to 2% of bytes arrive twice.

## Wrong guesses

- Only passes updated the average at first. Readers then failed with requests open for 40 s and a margin
  of 0: no pass had finished, so none had reported. Now asking for the margin also samples an overdue
  timer or a running pass, and a long pass returns to the socket.
- The cost of a handshake was capped at 4 ms, so that a descheduled thread would not count as load. A
  node with 1% of a core therefore never refused one, and left requests unanswered for 10 s.
- Spacing the catch-up steps by the margin gained nothing in `growth` (31% against 35%).

## Not fixed

`growth` on 2 cores still collapses. It needs about 2.3, of which handshakes take a quarter and the
verification of receipts a seventh. Catch-up, repair and draining do not yield to reads, and a process of
clients gets no larger share than one node.

A node reacts only to its own lateness. A fast reader of late holders sees them as slow, as before.
