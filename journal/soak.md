# One hour on disks that fill up

## The problem

No scenario had run for more than a few minutes, and none let disks fill. `soak` has 200 nodes at the load of `peak`, with its churn. Every
10 minutes a tenth of them crash, are cut off and pause, a twentieth lose power, and one loses its disk.

The testbed needed two changes. Running readers may fetch a file again after 10 minutes, or their number would grow with the run. And a chain of
uploads keeps to its uplink's pace, or refusals would use it up at once. The plot reuses the charts of the HTML report.

## Result

One run of 914fb61 and the second fix below: real processes on two machines of 8 cores, of which they used 6.3.

![The hour](soak.svg)

All 5,452 downloads succeeded, with a slowdown of 1.03 / 1.08 and at most 1.48, and a send ratio of 1.12. No promise was violated.
The disks filled between minutes 18 and 32; 63 uploads were saved, and 65 refused.

| Minutes 50-60 over minutes 10-20 | Ratio | |
|---|---|---|
| Slowdown p50; p99 | 1.00; 0.98 | |
| Requests per chunk | 1.00 | Files saved in the last minutes with space took about 100, against 65 at first. |
| Memory; live heap | 0.96; 0.83 | The mean rose from 16 to 23 MB until minute 26, and was about 19 MB once no upload was saved. |
| Goroutines; sessions; send ratio | 1.01; 1.06; 1.01 | |
| Provider records | 1.32 | The uploads add keys, and churn leaves copies on more tables. |
| Requests that a node receives | 1.19 | `FIND_NODE` and `REPAIR` grew: a refused chunk asks every node. |

All 720 absent keys gave not-found, 98.6% of them within 2 s.

## What broke

Nothing drifted in a first run of 30 minutes either, but uploads failed badly near the end of the space.

| Fault | Cause | Fix |
|---|---|---|
| Three uploads had no result after 14 to 22 minutes, and used their whole uplinks. | Each full node behind NAT was tried in turn, and its relay took much of the body first. We blamed direct `STORE`s, but a test showed that those send none. | If most neighbors are full, ask all targets for their space at once. A refusal took 4.6 copies and 39 s, and now 0.01 and 0.5 s. |
| A round of copies still took 35-115 s. | The lookup had reported under half of the nodes as full. | Three refusals also start that query. Most rounds then took under 30 s. |
| An upload was refused as full while about a quarter of the nodes had space. | A lookup that returned 37 of 40 nodes ended the search. | Widen if over half were found. This came after the hour had started, and has only a unit test. |
| A loss of power emptied `profile.json`. | It was not synced. | Sync it. |

Not fixed: on a full network, the refusal of a whole file takes 25-186 s. The testbed skips the check of free space that `lumen put` makes first.
