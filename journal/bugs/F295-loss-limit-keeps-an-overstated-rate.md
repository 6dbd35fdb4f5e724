# F295: The loss limit kept an overstated rate for a whole download

Found by `go test ./internal/download -run AnyLink -sweep`, which failed now and then.

**Symptom.** 2 MB through a policer of 128 kbit/s with 5% of loss sent over 1.5 bytes for each byte delivered in 13 of 400 runs, and up to 1.59.
Retransmissions were 0.35 to 0.38 of the file in the worst runs, and about 0.18 otherwise. Duplicates were under 0.01.

**Cause.** The `lossLimiter` multiplied a rate between arrival times by the interval's duration on the clock. Behind a policer the two spans differ, and a sample
could overstate the link by a quarter. `provenRate` is a maximum, and fell only for a sample under 60% of it. So holders sent above the policer's rate until the end,
and `baseRatio` took that loss for random. A probe that passed on a policer's saved burst raised `provenRate` in the same way, once to 1.45 times the link.

**Fix.** A sample counts the bytes that arrived. Loss significantly above 15% lowers `provenRate` to the sample's rate, but not below `floorRate`, so that
heavy random loss does not lower it repeatedly. The sweep then passed 5 of 5 runs, with a worst link of 1.39 to 1.46. In 960 downloads of 2 MB at 128 kbit/s, behind a policer or a queue of
two packets, the worst was 1.42.

**Cost.** With the change in [K50](K50-send-ratio-on-slow-links.md#the-end-of-a-policers-burst), the sweep's mean slowdown went from 1.50 to 1.52. The limiter acts only after more than 11.5% of loss.

**What remains.** A sign of an overloaded source erases the limiter's debt. One of 200 runs of 8 MB at 128 kbit/s and 2 s was traced to that, and sent 1.45 instead of 1.38.

**Tests.** `TestLossLimitMeasuresUnevenArrivalsWithoutBias` and `TestLossLimitDiscardsARateThatABurstRaised` in internal/download.
