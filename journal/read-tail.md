# The slowest downloads

## Problem

At fae4c67 the p99 slowdown was 1.57 at 4 times the load, 2.39 at 5 times and 2.93 on mixed links, and `peak` met its goal
with no margin. We logged every request of the slowest downloads, changed one thing, and ran again.

Unless stated, runs are in virtual time, one for each of seeds 1, 2 and 4711, with 100 to 130 downloads. That is too few for a
p99, so cells are the mean slowdown / that of the slowest 5%. Placement and the transport changed meanwhile, so only the two cells of one
row compare. Repeating a *mixed* run moves its mean by up to 0.02 and its tail by 0.15, so single rows of that kind are weak evidence.

## What was wrong

| Cause | Change | Run | Before | After |
|---|---|---|---|---|
| The largest files took all the delay of a busy network | Aging, with exponent and limit still untuned ([read-order.md](read-order.md)) | loaded | 1.155 / 1.44 | 1.162 / 1.31 |
| Uplinks behind NAT idled until a chunk was late | Direct sessions as soon as sources are contended | loaded | 1.151 / 1.44 | 1.128 / 1.35 |
| A path's rate included time without requests, so each wait lowered it: from 19 to 3.5 Mbit/s under jitter | Measure from the header on. It needs no doubling, thresholds or cap | loaded | 1.144 / 1.28 | 1.141 / 1.29 |
| The last chunk waited for two retransmissions from 240 ms away | Distant chunks end 3 round trips early, and a source is passed over sooner¹ | idle, seeds 3 and 4 | 1.047 / 1.13 | 1.031 / 1.08 |
| A response that lacked one packet was hedged, and one from a stalled disk was not | Estimate from progress, and from a missing header | mixed | 1.132 / 1.81 | 1.115 / 1.70 |
| That estimate was at most twice the age, too little for a hedge without a budget | 8 times. The send ratio rises from 1.20 to 1.23 | mixed | 1.084 / 1.75 | 1.064 / 1.61 |
| Three probes often missed the fastest holder | Five | mixed | 1.117 / 1.90 | 1.087 / 1.68 |
| Parity waited until a chunk had half of the required rate | Late once it would outlast the download | mixed | 1.089 / 1.74 | 1.081 / 1.66 |
| Holders repeat retransmissions for the last 4 MiB, which at 1,000 Mbit/s is 34 ms | State that for the last two round trips | mixed | 1.089 / 1.74 | 1.052 / 1.57 |
| Ranges of 30 ms overflowed short queues, which then ran empty | 15 ms, for 5% more CPU. The send ratio falls from 1.124 to 1.115 | real | 1.041 / 1.10 | 1.024 / 1.06 |

1. That run also shortened the averaging of rates, and dropped two rules that show nothing below.

A stalled disk also left a path's rate near zero after the holder had recovered. That was seen in traces and fixed, but not measured alone.

What remains on mixed links is a small file at 1,000 Mbit/s, one of whose chunks has only distant holders. It needs a round trip each for
the probe, the data and a retransmission, while the ideal time allows 4 *median* round trips.

## Rules switched off

| Rule | Without it | |
|---|---|---|
| Every first probe asks for a block | These five, and two other terms of the order of probes, were off together. Loaded: 1.146 / 1.29 against 1.144 / 1.28. Mixed: 1.120 / 1.70 against 1.132 / 1.77. Crowd: 1.084 / 1.25 against 1.077 / 1.21 | Deleted, but for a stream's first chunk |
| A chunk's first range goes before all others | | Deleted |
| Supply is not judged for three round trips | | Deleted |
| No relay that reports 12 flows | | Deleted |
| Probes prefer holders with few flows | | Deleted |
| Probes of a hot chunk are hedged 100 ms later | `hot-key-departures`, with three other rules off: p99 468 against 490 ms | Deleted |
| A second relay for a fetch that has direct sources | Overloaded, with two other rules off: 1.285 / 1.57 against 1.294 / 1.58 | Deleted |
| Flows of an old holder are inferred from its delay | Replaced by the measured rate. Not run against the first release's binary | Deleted |
| Three rules of the endgame: it is the whole stream's, an overdue source gets no hedge, and the fastest source does | Mixed: 1.139 / 1.97 against 1.117 / 1.90, and a send ratio 0.03 higher | Kept |
| No relay over an uplink that serves the fetch directly | Mixed: 1.092 / 1.73 against 1.075 / 1.66 | Kept |
| A window has one more block | Uplinks of 5 Mbit/s are 56% used, not 64% | Kept |
| Two probes ask for the hashes | A gateway range takes 511 ms, not 416 | Kept |
| A long download starts with one source | No change at 5 times the load. It bounds the entries in a NAT table, and has a test | Kept |
| Later fetches reuse a route | No change in `signer-failure`, but a test counts the searches | Kept |
| Up to 3 relays for a fetch with no direct source | No change in `signer-failure`, whose relays are idle; see [download-scheduler.md](download-scheduler.md) | Kept |

The aim of 1,700 lines is missed further than before: the package has 3,650. The deleted rules were a few lines each, while aging, hot roots and policed links
added more. The package is not mostly heuristics: about half of it is the lookup, routes, not-found, verification, the API and the driver.

## What did not help

- Five sources instead of four, alone; preferring slow holders; relays only while they report under 2 flows; 100 ms of work at a source.
- Ranges of 10 ms. Raising the gain whenever the link is under 97% full gained 0.003 with ranges of 30 ms, and nothing with 15.
- Aging a new reader as if its unproven downlink were 1.5 times faster: 1.312 / 1.59 against 1.294 / 1.53 when overloaded.
- Expecting a late response to take as long again as it is late. One trace had a collapsed holder send the last packets of a range for a second without a hedge, but
  mixed runs gave 1.077 / 1.84 against 1.069 / 1.75.
- Stating 4 MiB for the last four round trips, not two.
- The first version of the new rate estimate could not exceed the downlink, so a single chunk always looked short of supply. A test caught it.
- The first version of aging went down to 2 MiB. A video then fell 21 s behind among aged downloads, against 0.6 s with the floor of 8 MiB or without aging.

## First bytes

`TestFirstByteTakesFewRoundTrips` with 41 readers, three runs, as median / p90 in ms. The range takes either four or five round trips.

| | e0607f3 | Now |
|---|---|---|
| `cat` | 554-586 / 680-719 | 514-524 / 536-553 |
| A seek | 457-492 / 636-658 | 308-313 / 316-330 |
| A gateway range | 415-512 / 516-518 | 415-511 / 515-614 |

## Commands

Each is `lumen-lab run scenarios/NAME.toml --virtual`, with `--set` before each setting. All but the crowd have `uploads.uploader_count=1 lookups.rate=3
catalog.large_file_size=0 catalog.large_file_reads=0 catalog.seeder_count=24`. The builds had trivial ciphers and block checks ([virtual-time.md](virtual-time.md)).

| Run | Scenario and settings |
|---|---|
| Loaded | `peak-heavy-5x`: `nodes.count=80 downloads.rate=6 catalog.size=1000MB catalog.sizes.median=30MB catalog.sizes.max=100MB timing.warm_up=8s timing.measure=20s timing.cool_down=6s` |
| Overloaded | The same at seed 1, with `nodes.count=60 downloads.rate=4.9 catalog.size=800MB` |
| Mixed | `peak-diverse`: `nodes.count=300 downloads.rate=4 catalog.size=600MB catalog.zipf=0.3 catalog.sizes.median=30MB catalog.sizes.max=60MB clients.downlinks=["100Mbit","300Mbit","1000Mbit","1000Mbit"] timing.warm_up=5s timing.measure=28s timing.cool_down=1s` |
| Idle | `peak-cold` without uploads and lookups: `nodes.count=60 downloads.rate=0.9 catalog.size=200MB catalog.sizes.median=45MB catalog.sizes.max=60MB timing.warm_up=1s timing.measure=50s` |
| Crowd | As in [reader-model.md](reader-model.md) |
| Real | `peak-cold` at seed 1, with real processes on three machines: `nodes.count=300 downloads.rate=4 catalog.size=500MB catalog.sizes.median=35MB catalog.sizes.max=70MB timing.warm_up=4s timing.measure=30s` |
