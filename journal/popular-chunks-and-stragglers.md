# Popular chunks, stragglers and a crowd that came too early

This entry fixes F702 and narrows K23. We logged every request of each download, in virtual time with trivial ciphers on 300 nodes, and read the slowest.

## Ten seconds after a crash (F702)

The chunk's only live holder was behind a relay. Each relayed block restarted the stall time, so the crashed holders counted as pending again. The supply then
passed for sufficient, the relay paused for a second, and the chunk was never reported as late. Pending now depends on the time since the last *direct* block.
The slowest of 54 downloads at seed 1 went from 6.5 to 2.6, together with the changes below. It was not repeated on 1,000 nodes.

A reader without a wide table also spent 0.5 to 0.9 s on the lookup for the parity list. The manifest's holders have its records, so it asks them first.

## The slowest downloads without a failure

Of the slowest 24 of 541, about 15 ended with one chunk, long after all others.

| Cause | Change | Effect by itself |
|---|---|---|
| Five reads in 20 s and one fast reader's backlog made a chunk *hot*, which turns off repair rows and most hedges | Hot needs readers that overlap | Ranges with rows that needed a retransmission: 11-23% to 0-1% |
| The ramp-up's last step overflowed the downlink | 1.5 times the sustained rate instead of 2 | Send ratio -0.02, the same slowdown |
| A chunk was reported as late up to 2 s after its holders had stalled | The forecast of its unassigned blocks decides | Parity wins for a fifth of those chunks, and 0.3 chunks are late in a download |
| Distant holders got small ranges while a stalled one held a third of the chunk | Stalled blocks count toward the deadline | Within the noise |

Sixteen runs with each option on in half of them could not rank the options by slowdown: 4.5 to 5.6% of the downloads were above 1.5 either way.
All together, on 1,000 nodes in real time (`peak-gigabit`, 40 s, no 1 GB file, seeds 1 to 3, alternately; the host withheld CPU time at seed 1):

| Build | p50 | p99 | Pooled mean; p90; p99 | Send ratio |
|---|---|---|---|---|
| 3964c49f | 1.28, 1.16, 1.16 | 3.24, 1.82, 1.74 | 1.256; 1.57; 2.46 | 1.24, 1.20, 1.17 |
| With these changes | 1.20, 1.14, 1.13 | 2.62, 1.71, 1.83 | 1.205; 1.49; 1.94 | 1.24, 1.18, 1.18 |

**The goal of 1.5 at p99 is still missed.** What failed:

- Lateness from the whole forecast, retransmissions included, predicted 1 to 2 s where 0.2 followed. It marked 2.5 chunks a download, parity won for 4% of them, and the send ratio rose by 0.03.
- Readers with an uplink of 5 Mbit/s sometimes receive nothing for 300 ms after an overflow, probably because their ACKs displace their requests. Spacing ACKs by the uplink's
  estimate gained nothing: a new reader has no estimate.

## A crowd before the holder has noticed (K23)

We suspected a second collapse of the holder's uplink estimate. It happens, in about 1 run of 180, and forcing it makes readers time out, so a slow uplink now needs
heavy loss or a long queue for one. But the test's 5 failures in 320 runs had a correct estimate. In 4 of them the holder had noticed its fall a second later than usual. With that
delay forced, it admits about 90 readers, handshakes and answers take three quarters of its uplink, and one packet for each reader takes 30 s.

| Runs with a timeout | The delay forced | As it comes |
|---|---|---|
| Before | 4 of 8 | 5 of 320 |
| The rotation gets 85% of the reads, control traffic yields sooner, and a crowd extends an admitted request's timeout | 6 of 64 | 3 of 64: nobody finished, so the wait list stood still |
| The holder is unchanged. A reported crowd extends the timeout of admitted and queued readers, and failed dials are repeated (chosen) | 3 of 64 | 0 of 192 |

The forced failures that remain are `holders_busy`, after few rejections. The longest wait of the 192 runs was 59 of the 60 s allowed.

### Slack for admitted readers

With the holder's estimate frozen for 3 s after the fall, 1 of 6 runs had timeouts. Those readers still had the header's report of no other reader.
They ask for a new one after 15 s of silence, but a loss probe with a few bytes of the body ended the silence without restarting the timeout. The age of the report now decides.

The extension was also bounded by one timeout, whatever the crowd. It may now last as long as the holder needs for one block to each reader, by its own report, up to three timeouts.
A holder with a fast uplink gains nothing, and a stopped one fails the next request for a report.

Each waiting reader also searched for the four dead holders every 4 s, since 15 s without a block made that urgent. Only the time that is left until the timeout now does.
`FIND_NODE` fell from about 19,000 to 6,000 a run, and the bytes sent from 30 to 21 for each of the 10 kB delivered. Over half of the rest is initiations to the dead holders.

With that, 15 runs as they come left at least 8 s, and 2 of 15 with the frozen estimate had one `holders_busy` timeout. The report of the crowd came after 20 s, and only the wait
after it counted. Now the whole wait does: in 18 further runs, 14 of them frozen, nobody timed out, and the longest wait of each run had the full 30 s left.
