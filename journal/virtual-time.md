# Scenarios in virtual time

## The problem

The tail of `peak` appears only with hundreds of nodes and a popular file: 200 nodes had a p99 of 1.16
where 1,000 had 1.73. Such a run took a whole large machine or 40 small ones, and any other load on the
host changed its result. So few changes were measured, and several were never measured apart.

## Options

| Option | Outcome |
|---|---|
| A model of the scheduler | Not built: the causes were in placement, admission and congestion control together. |
| Go's `faketime` build tag | Not tried. It needs a second build, and frames standard output. |
| The runner and its workers as goroutines under `testing/synctest` | Chosen. The same runner, workers, emulator and checker, with pipes and an in-memory underlay. |

`synctest` starts only from a test, so `--virtual` makes the process a test binary with one test. Time
stands still if a goroutine sleeps while it holds a mutex that another needs; no node code does.

## Cost

Only work that is due at one instant runs in parallel, so all alarms are rounded up to a millisecond. A run
uses about three cores. Replicas of a chunk are hard links to one file, which takes the disks of 600 nodes
from over 10 GB to 2.5 GB.

For tuning we also replaced the cipher, the signature check and the block hash by trivial functions, with
`go build -overlay`. That changes nothing in virtual time, and is not in the repository. With it, 600
nodes took 95 s to set up and 2.5 s for each second of load.

For a crowd, the readers of a chunk also shared one buffer, and their output was not compared. 2,000 readers then
took 14 GB six seconds after their start. With a buffer each and `GOMEMLIMIT` near the live heap, 800 readers spent over half of the CPU in the
garbage collector.

## What it hides

Computing takes no time, so nothing that is caused by a late process appears; cpu-overload.md is about
such faults. Figures in docs/benchmarks.md are of real processes unless they say otherwise.
