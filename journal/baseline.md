# The baseline and its rooflines

The baseline is commit `d3ac5a7a3af6cee0c280bff79b90b925c11cceef`, called `baseline`: protocol
version 1, before any tuning. Later versions are measured against it.

## Rooflines

These are computed, not measured. A 1,500-byte IP packet carries about 1,443 bytes of a body (96.2%).
Of the 3% loss, 1.5% happens after the reader's queue, where a packet has already used the downlink.

| Limit | `lossy-transfer` | `peak`, `peak-cold` | `smoke` |
|---|---|---|---|
| Link: goodput | 0.962 × 0.985 = 94.7% | the same | the same |
| Link: send ratio, with an ACK for 16 packets | 1 / (0.962 × 0.97) + 0.003 = 1.075 | the same, plus lookups and maintenance | the same |
| Round trips before the first byte | 2: manifest, then content | 2, and 1 more for a new reader | 1 for a file of one chunk, else 2 |
| Lowest slowdown | 1.02 | 0.97 for 20 MB, 1.00 for 50 MB, 1.02 for 1 GB | about 0.8 for 5 MB, since `ideal` allows 4 round trips |
| Lowest lookup time | | one round trip to the nearest of the holders asked | the same |
| Packets a second | 9,000 | 530,000, for 584 MB/s of downloads and 117 MB/s of replicas | about 6,000 |
| CPU that a packet may cost | 111 µs on the reader's one core | 51 µs on 85% of 32 cores | 280 µs on 85% of 2 cores |

The holders' uplinks do not limit `peak` in total: the rented nodes alone have 20 Gbit/s, against
6 Gbit/s of demand. CPU does: `peak` has the tightest budget per packet, and on the test machine a
packet's cost is mostly the wakeup of its process.

## Measured

One run each, seed 1, on a 32-core AMD EPYC virtual machine that other work kept busy. CPU per packet
is that of all nodes and of the emulator, sending and receiving.

| Scenario | Figures | Against the roofline |
|---|---|---|
| `lossy-transfer` | goodput 92.9%, slowdown 1.039, send ratio 1.084, 0.05% received twice, 61 µs a packet (host 58% busy) | 98% of the link's limit. Of the slowdown, 0.980 is payload, 0.044 overhead and 0.015 idle time. |
| `smoke` | 30 downloads, all successful: slowdown p50 0.99, worst 1.66; lookup p50 96 ms, worst of 32 358 ms; send ratio 1.25; 146 µs a packet (host 85% busy) | Time before the first block and stalls are 0.38 of the typical slowdown. An earlier run of the same version 1 code, in which the emulator was 3 ms late and not 18 ms, gave p50 0.91 and worst 1.30. |

The baseline's own seeders did not finish uploading the 1 GB file within 200 s on the busy machine.
So `lossy-transfer` ran on a later testbed, with `nodes.binary` and `clients.binary` set to the
baseline: the holders and the reader were baseline code, and only the upload in the setup was not.

`peak` ran on forty 4-core machines, 54-61% busy, with the later testbed and baseline nodes and readers.
The baseline has no caches, so these are its figures for `peak-cold` too; that file was not run apart.

| Seeds 1, 2, 3 | Measured | Roofline |
|---|---|---|
| Slowdown p50 | 1.14, 1.18, 1.47 | 1.00 |
| Slowdown p99 | 3.69, 2.74, failed (85% succeeded) | 1.02 |
| Send ratio | 1.21, 1.24, 1.26 | 1.075 |
| Lookup p50; p99 | 155-165 ms; 680-693 ms | one round trip, about 100 ms at the median |
| CPU a packet | 70, 78, 80 µs | 51 µs to fit 32 cores |
| `lost_after_ack` | 0, 7, 20 | |

## Against the current code

[first-release-benchmarks](first-release-benchmarks.md) has the figures. Both ran in the current testbed, with `B` set to their own `lumen-lab`. The hypervisor
withheld CPU during the runs of seeds 1 and 2, and not during those of seed 3.

```sh
lumen-lab run scenarios/peak.toml --seed N --work-dir /dev/shm $(printf -- '--set %s ' nodes.binary=$B nodes.binary_share=1 \
    clients.binary=$B nodes.count=300 downloads.rate=2.5 uploads.uploader_count=5 catalog.size=1200MB catalog.large_file_size=0 \
    catalog.sizes.max=200MB lookups.rate=20 timing.warm_up=20s timing.measure=120s timing.cool_down=20s)
```
