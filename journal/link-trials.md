# Slow holders that pass for a slow downlink

This entry narrows F513 and F630. All figures are from virtual time: a new reader of 100 Mbit/s behind strict NAT fetches 3 MB, and four of the five holders
are degraded as in `slow_holders_test.go`. We logged the downlink's estimate and every source at each tick, and read the slowest fetch of each run.

## Problem

Four holders that lose packets together look like a policer on the reader's link, and the reader limits all sources. That limit then hides the evidence against it:

- The healthy holder's share of the limit fell to 5%, or 6 kB/s. It could not show its speed, and its measured rate fell to that.
- A policed holder within its burst, or a slow one whose loss showed late, passed for a witness. Its loss then barred the true witness for a minute.
- At the lowered estimate the direct holders counted as sufficient, so nobody looked for the fifth holder's relay.
- A relay that was one of the slow holders stated its old rate, and displaced a good one.
- The last blocks, or 1 MB of requests, stayed at a slow holder. The hedge budget was spent, and those bytes used up the limit on outstanding bytes.

F630 was more frequent than we had recorded: 6 of 100 reads took over 18 s.

## Changes

A *trial* is a range of 3 blocks without a rate limit, on a path that has not overflowed. If it arrives without excess loss, the restriction ends.
Median and slowest of 20 to 25 reads in seconds, and the slowest of 80 to 100 with a direct fifth holder. Each row adds to the last.

| Change | 128 kbit/s | 512 kbit/s | Policed | 50% loss | Policed, fifth direct |
|---|---|---|---|---|---|
| None (41740094) | 3.2; 56 | 4.0; 14 | 7.9; 43 | 9.9; 23 | 27 |
| Trials while the loss lasts, an earlier search for a relay, and no relay through a late holder | 3.5; 32 | 2.5; 12 | 6.1; 22 | 3.0; 8.8 | 2.1 |
| Trials after the loss too, which count after a false witness. A probe states the whole link as its limit | 4.0; 9.0 | 2.5; 11 | 4.4; 9.7 | 3.2; 9.1 | 31 |
| A trial may span several gaps, and one random burst of loss does not bar a path | 3.9; 11 | 2.3; 3.2 | 2.2; 8.9 | 3.0; 6.3 | 3.4 |
| The overdue ranges of a slow source are canceled beside one that has proved 16 times faster | 3.2; 8.3 | 2.5; 3.4 | 2.1; 2.6 | 2.3; 4.0 | 2.2 |
| With the bounds below (chosen; 40 and 160 reads) | 2.5; 4.5 | 2.9; 4.2 | 2.1; 6.3 | 2.3; 4.0 | 13 |

With the four holders cut off just before, the same read takes 2.2 s, and 1.3 s once the network has noticed. With a direct fifth holder the median is 0.9 s throughout.
So **slow holders are still somewhat worse than stopped ones**, and 4 of the 160 direct reads took over 3 s. A build between the last two rows had one read of 43 s,
whose trials failed on 4 random losses in 50 packets. A trial now fails only on significant loss.

## The cost on a link that is slow

Without bounds, trials broke the send ratio. `go test ./internal/download -run AnyLink -sweep` has 390 links, one run each:

| Build | Mean ratio | Above 1.5 | Worst | Mean slowdown |
|---|---|---|---|---|
| 41740094 | 1.250 | 1 | 1.51 | 1.31 |
| Trials on any path, for 5% of the demand | 1.267 | 7 | 2.10 | 1.41 |
| Only if the rate times the latency is below a trial, and a direct one only after some source has been fast | 1.257 | 3 | 1.61 | 1.34 |
| The final build, c065e3ca | 1.253 | 2 | 1.53 | 1.33 |

At 600 ms a policer saves up more than a trial while the request is under way. It passed the trial, and then dropped a whole window.
The budget now also counts only the remaining demand, so there is no trial for the last 1.2 MB.

One run of the sweep cannot rank builds. One build sends 1.17 to 1.47 on one link, and has a slowdown of 2 or of 7 on another. We suspected three other changes in turn, by mistake.
With 14 runs each of three links with long bursts, trials add 0.035 on one (1.33 to 1.365), and nothing measurable on the others. Of those 42 runs, 4 exceeded 1.5 without the changes, and 6 with them.

## The tail of a relayed read

About 70 runs of each case of `TestRelayedHolderServesBesideSlowOrLossyOnes`, with 7 reads each, all passed. The worst medians were 4.2 s at 128 kbit/s, 3.6 s at 512 kbit/s, 2.6 s with loss and 2.4 s behind policers.
At 128 kbit/s, 51 of 504 reads took over 5 s, 37 over 6 s, and two 36 and 38 s. Their cause has not been traced. If those reads are independent, the test's median exceeds 5 s in about 1 run of 350.
