# K50: Downloads on slow or policed links sent over 1.5 bytes for each byte delivered

Known from the sweep in [send-ratio.md](../send-ratio.md). An independent tester (a model) showed it on real processes. **Partly fixed.**

**Symptom.** 39 of the sweep's 240 links exceeded the limit. 5 MB through a policer with a burst of 1 MB sent 1.9 to 2.3.

**Causes.** The bound on outstanding bytes grew by four times what had arrived, and ended with the first congestion, so the end of a policer's burst could drop most of a file.
Afterwards the reader kept the link full, which cost a loss of 25 to 30% for the whole download.

**Fix.** The outstanding bytes are at most 6% of the demand plus a fifth of what has arrived, for good once the link has overflowed. A `lossLimiter` keeps the balance of lost
packets, and holds the reader at 80% of the link while that is in debt.

**Failed attempts.**

- Lowering the rate after each lossy sample made a link with 15% of random loss 2.9 times slower. The rate now returns to the best that was sustained.
- Keeping the first rate unless it fell by 30% took overload for random loss, and sent 1.69.
- Without congestion, bursts raised the capacity to 30 times the link, and the end of the limit then sent up to 2.06.
- A slow relay's loss limited the whole download. A link that has shown a queue now keeps its sustained rate.
- In `overload`, the holders' own loss kept new readers at 3 kB/s long after the fault, and 3 to 9 downloads missed their deadlines. An overloaded source now
  ends the limit, so it does not protect a policed link whose holders are overloaded too.
- A holder that withheld the whole first window blocked all other requests. Overdue bytes now count less once nothing arrives.

**Cost.** The sweep's mean slowdown rose from 1.13 to about 1.5, and its worst from 1.85 to between 6 and 8, on links of 2 s RTT. A new reader's first download needs up to
about 8 round trips for its body on any link: 5 MB at 20 Mbit/s and 600 ms went from a slowdown of 1.05 to 1.5. A running reader's bound grows with all that it has received.

**Open.** A new reader's download of 100 kB sends 1.9 to 4.1 at 2 Mbit/s or less, and one of 500 kB 1.3 to 1.8. Its first 96 KiB are sent before anything is known of the link.
To bound that, holders would have to start at a few packets per round trip. `TestFirstRangeOfARunningReaderTakesFewRoundTrips` requires 256 KiB within half a round trip of the
handshake, which is before any feedback can arrive. Below about 14 kB no link meets the limit: three initiations of 1,260 bytes and the lookup cost about 6 kB, with no duplicate.

**Tests.** `go test ./internal/download -run AnyLink -sweep`, and `TestSendRatioBehindAPolicerWithALongBurst`. `TestSendRatioOfAShortDownloadBehindAPolicer` is expected to fail.

A second tester (a model) measured 1.5 to 1.7 for 1.2 to 5 MB behind a policer, and 2.1 for 100 kB at 4 Mbit/s, before the last two changes of the limiter. The first script failed 2 of its 8 runs. So the limit is not shown to hold from 1 MB on either.
A third tester measured the final limiter: 1.6 to 1.9 at 1 MB and 1.5 to 1.6 at 3 to 5 MB if a policer's burst ends during the download, and 1.6 to 2.3 at 1 MB from first-release holders, which cannot be slowed. The second release's reader sent more in each case.

With only lookups of 1 KiB on 1,000 nodes, data and duplicates alone are 2.3 times the delivered bytes: parallel probes may each return a chunk of up to 2 KiB.

## The end of a policer's burst

The limiter began at the rate of the interval before the loss, which was the burst's, and kept it for the 200 to 400 ms of its first sample. Now an interval that loses half
of its packets, and at least 32, lowers the rate at once, by up to 70%, unless the link has shown a queue (`TestLossLimitFallsInTheIntervalThatEndsABurst`).

Mean and worst send ratio in virtual time, at 0.5, 2 and 8 Mbit/s, with 12 runs a cell before and 24 after:

| File | Burst of half the file, before | After | Burst of three quarters, before | After |
|---|---|---|---|---|
| 1 MB | 1.66; 1.79 | 1.55; 1.66 | 1.57; 1.92 | 1.52; 1.83 |
| 2 MB | 1.55; 1.74 | 1.48; 1.60 | 1.52; 1.75 | 1.44; 1.61 |
| 3 MB | 1.52; 1.54 | 1.41; 1.47 | 1.59; 1.67 | 1.50; 1.56 |
| 5 MB | 1.52; 1.65 | 1.43; 1.49 | 1.56; 1.67 | 1.47; 1.56 |

So the case stays open. The window that is in flight when the burst ends, about a fifth of the file, is lost before any feedback, and a part of it twice. A smaller window would slow healthy links.

**Failed attempt.** Without the bound of 70%, an outage of 120 or 250 ms made 3 MB at 200 Mbit/s five times slower than before (`TestShortOutageKeepsAShareOfTheLinkRate`).

**Cost.** With the bound, an outage of 60 to 250 ms makes a new reader's download of 3 MB up to a quarter slower than before.

## The rate between drops

The reader now [measures the policer's rate](../ramp-up.md) within a few packets of the burst's end, which replaces the rule above (`TestEndOfABurstGivesThePolicersRateAtOnce`,
`TestShortOutageKeepsTheCapacity`). In four runs of 30 links with long bursts, 0 to 3 exceeded 1.5, by at most 0.12, against 7 and up to 1.79 before. Downloads under 1 MB are unchanged, and stay open.
