# HTTP gateway

## Problem

The gateway should be within 10% of `lumen get`. HTTP makes that harder in three ways: bytes must go out
in order, a failure must become a status code before the body starts, and each file is a request.

## Decisions

- `http.ServeContent` evaluates ranges and preconditions, but does not copy the body. It sends its status
  before the first read and discards read errors, so a missing chunk would be a truncated, cacheable 200.
  The gateway holds the header until the first verified bytes, and writes from the reader's buffers.
- A sequential reader grows its read-ahead to 64 MiB, so 128 slow clients could hold 8 GiB. Eight
  responses get the full window, and the others 12 MiB.
- Stored pages get no scripts. Allowing them in an opaque origin would let a page report its readers.

## Measurements

Emulated links in virtual time: 40 nodes with uplinks of 5 to 40 Mbit/s, 3% loss, a new reader at
50 Mbit/s for each run. `go test ./internal/gateway -run CompareWithGet -v -compare 5`, in seconds:

| File | `get` | Gateway | Medians |
|---|---|---|---|
| 1 kB | 0.084, 0.084, 0.084, 0.083, 0.083 | 0.083, 0.084, 0.165, 0.197, 0.084 | +0% |
| 20 MB | 3.96, 3.95, 3.90, 4.08, 4.04 | 4.06, 4.36, 4.10, 4.19, 4.46 | +6% |
| 100 MB | 18.15, 18.03, 18.12, 18.08, 18.09 | 18.45, 18.44, 18.35, 18.24, 18.43 | +2% |

50 node processes on loopback, 32 cores with a load average of 60 to 80 from other work, three
alternating runs with a new gateway each, in seconds:

| Content | `get` | Gateway, with `curl` |
|---|---|---|
| 1 GB file | 4.96, 5.31, 5.30 | 4.25, 3.21, 3.79 |
| 50,000 files of 1 kB, saved as one tar file | 0.96, 1.06, 0.90 | 1.54, 1.37, 1.47 |
| The same, piped into `tar -x` | | 2.50, 2.61, 2.88 |

## What missed

The first version had only a request for each file. The 50,000 files then took 30 s on 6 connections
(one run, load average 200), against 2.3 s for `get`. The handler itself takes 42 µs per file
(`BenchmarkSmallFile`), so most of that was outside it. `?download` on a directory now sends one tar
stream. It still misses the goal: `tar -x` alone takes 1.8 to 2.2 s on a local archive, twice as long as
`get`, and the stream resolves each file's path again on one goroutine.
