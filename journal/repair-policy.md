# When to repair

## Problem

Replacing a holder at the end of each session would take 70 Mbit/s per node. Never replacing one loses
chunks within months. Three settings lie in between: the absence after which a holder is replaced, the
delay for chunks with fewer than 3 reachable replicas, and the rate.

## Method

`go test ./internal/repair -run YearOfChurn -simulate-year -timeout 30m` runs the product's policy and
placement functions for a year on 500 nodes, with 3 seeds. Its 10,000 chunks are a sample: the budget
is charged as if nodes had 15,000 chunks of 4 MiB. A fifth of the nodes are rented (99% available,
twice the lifetime). Disks never fill, and transfers reach the configured rate.

| Churn | Home nodes |
|---|---|
| peak | 80% available, outages of 7.5 min, lifetime 1 year |
| daily | 40-97% available, outages of 8 h (1% of them 5 days), lifetime 180 days |
| hostile | The same with a lifetime of 60 days, and 10% of all nodes departing together each month |

## Results

The defaults are 24 h, 10 min and 512 KiB/s. Each other row changes one of them.

| Churn | Setting | Chunks lost of 10,000, by seed | 1 GB file unavailable | Repair kbit/s per node | Replicas at the end |
|---|---|---|---|---|---|
| peak | defaults | 0, 0, 0 | 0.052% | 10.1 | 5.03 |
| peak | no repair | 273, 7, 582 | 71.761% | 0.0 | 2.65 |
| peak | absence 1 h | 0, 0, 0 | 0.088% | 14.0 | 5.77 |
| peak | absence 7 d | 0, 0, 0 | 0.032% | 9.7 | 4.99 |
| peak | urgent 1 h | 0, 0, 0 | 0.008% | 9.8 | 5.00 |
| peak | no urgent repair | 0, 0, 0 | 0.036% | 10.0 | 4.98 |
| peak | rate 128 KiB/s | 0, 0, 0 | 0.055% | 10.0 | 5.00 |
| peak | rate 2 MiB/s | 0, 0, 0 | 0.078% | 10.3 | 5.10 |
| daily | defaults | 0, 0, 0 | 0.007% | 21.8 | 5.17 |
| daily | no repair | 1985, 3044, 2740 | 100.000% | 0.0 | 1.28 |
| daily | absence 1 h | 0, 0, 0 | 0.000% | 29.7 | 6.09 |
| daily | absence 7 d | 0, 0, 0 | 0.000% | 19.9 | 4.90 |
| daily | urgent 1 h | 0, 0, 0 | 0.002% | 21.2 | 5.13 |
| daily | no urgent repair | 0, 0, 0 | 0.039% | 21.4 | 5.10 |
| daily | rate 128 KiB/s | 0, 0, 0 | 0.234% | 21.1 | 5.01 |
| daily | rate 2 MiB/s | 0, 0, 0 | 0.000% | 21.9 | 5.19 |
| hostile | defaults | 0, 6, 0 | 0.454% | 70.8 | 4.74 |
| hostile | no repair | 9356, 9241, 9650 | 100.000% | 0.0 | 0.07 |
| hostile | absence 1 h | 0, 0, 0 | 0.064% | 84.9 | 5.28 |
| hostile | absence 7 d | 18, 18, 208 | 13.358% | 64.9 | 4.30 |
| hostile | urgent 1 h | 0, 0, 0 | 0.084% | 72.4 | 4.74 |
| hostile | no urgent repair | 1, 111, 0 | 24.124% | 74.2 | 4.67 |
| hostile | rate 128 KiB/s | 918, 1204, 965 | 99.931% | 53.8 | 3.58 |
| hostile | rate 2 MiB/s | 10, 0, 0 | 2.638% | 72.9 | 5.00 |

Chunks with nearby keys share holders, so losses come in groups, and differences below about 0.1% of
unavailability are noise. The sample cannot show a loss ratio under 1 in 30,000, which is 2,000 chunks
of the archive.

## Decision

- **Rate.** The first default was 256 KiB/s, on the guess that any rate well above the mean need of 10
  to 70 kbit/s would do. The need comes in bursts: placement favors rented nodes, so they hold many
  times the mean, and a few holders must replace all of it. An earlier run on 1,000 nodes gave, for
  `daily`, 1.4% unavailability at 64 KiB/s (and 5 lost chunks on one seed), 0.008% at 256 KiB/s and
  0.002% at 1 MiB/s. 512 KiB/s is the most that fits a 5 Mbit/s uplink.
- **Urgent repair** costs nothing measurable, and under `hostile` is the difference between 0.5% and
  24% unavailability. 10 min is no better than 1 h here. It stays because the model has no regional
  outages, in which it is the only repair for a day.
- **Absence.** 7 days saves 4-9% of the traffic and loses chunks under `hostile`. 1 h is the safest
  setting, for 20-40% more traffic and 11-18% more disk. That is far less than expected, because
  returning replicas are kept and then absorb later absences. 24 h stays the default because disk is
  what volunteers give; an archive with short-lived nodes should lower it.

## Owners decide, holders act

A holder behind NAT has no provider table, and so does not know its co-holders. Having each holder
look them up would make idle traffic grow with the chunk count. Owners already have the records, and
need one timer for each of about a hundred holders. Their request is only a hint, so a false one costs
a check.

Two things were missed at first. A node whose disk was unmounted answered "busy" and so counted as a
live holder for good; it now fails the probe. And the check before each repair waited 5 to 15 s for
the same departed holder, once for each of its chunks; the verdict is now reused for a minute.

Deleting the records of long-departed holders was dropped. Owners would do so at different times, and
their digests would differ on thousands of keys in every comparison. Such records now go only when a
key has 32.

Later, mass losses, the mix of holders and the repair reserve were added: [repair-by-risk.md](repair-by-risk.md).
