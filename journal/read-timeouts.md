# Timeouts while a holder is up

## A response that never pauses

In a real run of `hot-key-diverse`, a download at 1,000 Mbit/s had all chunks but one after 6 s, and then received 36 kB/s until its deadline.
We first looked for a lost wake-up, and found none. The bytes were multiples of 1,500, and added up to one range of 1 MiB.

The endgame can spend the overhead budget, and without one only a request that had paused was hedged. The engine's model delivered whole blocks, so a slow
holder always seemed to pause. With progress for each packet, it takes 28.2 s at 0.3 Mbit/s, as the real download did. A request that will take over a quarter of
the timeout now needs no pause, and the same chunk takes under 2 s.

## A chunk behind the reader's own backlog

Behind a policer of 128 kbit/s at 2 s of RTT, the first requests total 800 kB. The second chunk's requests waited behind those of the first for 24 s, which counted
toward its timeout. When its turn came three minutes later, the 6 s that were left did not suffice for a block. Time on a full downlink now extends the timeout.
The two cells of the sweep timed out in 8 of 16 runs before, and in 0 of 20 after.

We did not suspend the stall time, because hedges depend on it, and a holder could withhold a chunk for as long as others fill the link. Nor did we use the
backlog over the capacity, whose estimate was still 5 times too high after 15 s.

## A holder that refuses everybody

In `hot-key-defaults`, a lookup beside the hot key timed out. Three signers were down, one was limited to 1 Mbit/s, and the last had been so until 25 s earlier. That
one received 67 MB in the run and sent 12. We have no trace of it, so the following fault fits the evidence, but is not proved to be the cause.

In virtual time, an endpoint of 40 Mbit/s was limited to 1 Mbit/s for the first 9 to 12 s of a flood from 1,000 callers, each dialing about once a second. Its
estimate collapsed to 6-40 kB/s. Packets that bypass the pacer exceeded that, so it sent nothing else, and measured nothing.

| Change | Outcome, 3 seeds |
|---|---|
| None | No call was served for 30 s, until the estimate expired |
| Busy and reset datagrams are charged for at most a quarter of the uplink | None served 9 s after the link's return. Loss probes had put the pacer up to 17 s ahead. |
| And probes put it at most 500 ms ahead | 2 of 3 runs the same. Sessions probed and timed out in turn. |
| Both share half of the uplink | No run recovered. The pacer stayed 500 ms ahead. |
| ACKs and initiations share that half too | All of 9 runs served again within 9 s of the link's return |

The steady-state sweep has a mean efficiency of 95.9% before and after. `overload` with real processes on 4 cores sent 1.53 before these changes, 1.54 without
the last, and 1.53 and 1.51 with all.

A reader had the same fault, since its dials are paced at the whole estimate. With a collapsed estimate and 150 dials, 10 ranges on an established session took
32.1 s before, and take 1.7 s now. That fits a download on 20,000 nodes whose probes were answered after 1 to 3 s, and which then got almost no blocks. The run was not repeated.

## Not fixed

- In that run, one reader of a crowd got small answers but no block for 30 s, from 22 holders. We did not find the cause.
- The estimate still collapses far below the link's rate, and the holder serves few callers or none for up to 15 s.
- Three or four holders that are down halve a reader's retries of a busy one: 16 or 17 in 30 s, against 29.
- A download of `peak-diverse` received nothing for 3 s. Its requests were not recorded.
- `growth` on 2 cores had 11 timeouts at seed 2. One run of that seed after these changes had none, which does not show that they fixed it.

## Progress before the first block (K23)

Of 120 readers of 10 kB on a last signer of 256 kbit/s, 68 to 97 timed out. The holder now keeps a queue, and states each caller's position. Each row adds one change to the last.

| What the failed fetches showed | Change | Timeouts of 120 |
|---|---|---|
| Rejections never counted as progress | A falling position restarts the timeout | 20 to 31 |
| A probe to a dead node counted as the request for the only block, so the reader missed its turn. Others had received most of their block | Such probes ask for no block, and each KiB of a first block restarts the timeout | 0 to 4; 4 of 5 runs failed |
| The reader was admitted after 12 s, and then waited 18 | The admission restarts the timeout | 2 of 9 runs failed |
| The holder's rotation of whole segments took over 30 s | A reader that has waited 8 s gets one packet | 1 of 15 runs failed |
| A late request had lost its position, and the second advance did not count | A position may rise twice | 0 of 18 runs failed |

The first run after the second row passed, and the test was taken for fixed. It is not deterministic, and only repeats showed the rest.
A holder that lies can now keep a fetch waiting for hours without a block, as it already could with one block in each timeout. The fetch asks the other holders meanwhile.

### A new position just before the timeout

The test later failed in 1 of 74 runs. In the trace, a reader had position 2, got its next answer 12 s late, and had lost its position: it was given 50 at 24.3 s.
Only a falling position restarted the timeout, which expired before the next retry could show one. Other readers got their first position after 17 to 20 s.
A first position and each of the two allowed rises now restart the timeout too. `TestNewQueuePositionLeavesTimeToObserveAnAdvance` fails in both cases without that.

Not fixed: in the same run, 8 readers that had been admitted in the first 5 s timed out with `holders_unreachable`. Six got no byte of the body, and two got one packet.
They never had a position. The holder's side was not traced. With the change, 1 of 48 runs failed, with 28 timeouts that were not traced either.

## A starved reader (K19, K22)

A reader that read its socket every 4 or 6 s timed out. Its measure of lateness ended at 1 s and discounted single pauses, so its dials expired before it read the responses, and
holders closed its sessions before the ACKs came. Two stalls in a row now count as starvation. It lengthens the reader's dials, and a flag in the handshake gives it 25 s for an ACK.
The two fetches take 16 and 66 s. Holders that run every 12 s (K20) need 24 s for one round trip, and still cause a timeout.

## Lookups just after a mass crash

Beside libtorrent, 2 of 150 lookups once failed just after a fifth of the nodes were killed, and their errors were not kept. In virtual time, 30% of 120 nodes were cut off, and
the others made about 2,500 lookups of 1,200 chunks. Three failed, all for the one chunk whose 5 signers were down, and no other took over 3 s. The 150 lookups were
of only 60 chunks, so one such chunk would explain both failures. That is not shown. Every timeout now names its cause.
