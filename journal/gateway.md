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

## Small files, again

Half of the CPU time of the tar stream and of `fs.FS` was resolving each file's whole path through the scanner.
The view now remembers the last directory, and a lookup descends without allocating. For 50,000 files without
network or disk (`BenchmarkTree`, one core), the archive fell from 0.81 to 0.38 s and `fs.FS` from 0.63 to 0.33 s.

On 50 node processes and 3 cores, three alternating runs, in seconds:

| | Before | After | The consumer alone |
|---|---|---|---|
| `get` | 0.72, 0.89, 0.88 | 0.93, 0.77, 0.87 | |
| Gateway into `tar -x` | 1.33, 1.41, 1.28 | 1.33, 1.23, 1.32 | `tar -x` of a local archive: 1.03-1.16 |
| `os.CopyFS` of `Client.FS` | 1.80, 1.83, 1.83 | 1.26, 1.39, 1.46 | `os.WriteFile` in a loop: 0.80-0.89 |

Both still miss the goal, and the gateway gained nothing end to end. Their consumers create files on one thread,
which alone takes as long as `get` or longer; `get` writes its packs in parallel.

A third attempt separated the source from the consumer: 10 node processes, tmpfs, 2 cores of a busy machine, five
alternating runs, in seconds.

| | Wall time | CPU time, consumer included |
|---|---|---|
| `get` | 1.73, 1.44, 1.21, 1.26, 1.08 | 2.74, 2.27, 1.94, 2.00, 1.70 |
| Gateway, saved as one tar file | 0.85, 0.96, 0.59, 0.70, 0.56 | 1.22, 1.39, 0.77, 0.94, 0.71 |
| Gateway into `tar -x` | 1.72, 2.28, 1.64, 1.99, 1.42 | 2.38, 3.24, 2.27, 2.69, 1.99 |
| A local archive piped into `tar -x` | 1.29, 1.51, 1.31, 1.04, 0.96 | 1.42, 1.67, 1.44, 1.17, 1.06 |
| `fs.ReadFile` of every file of `Client.FS` | 0.38, 0.53, 0.44, 0.42, 0.45 | 0.45, 0.65, 0.52, 0.50, 0.53 |
| `os.CopyFS` of `Client.FS` | 1.91, 2.14, 1.83, 1.63, 1.34 | 2.13, 2.40, 2.08, 1.85, 1.52 |
| `os.CopyFS` of a local directory | 1.54, 1.95, 1.84, 1.35, 1.88 | 1.62, 2.06, 1.93, 1.41, 1.96 |

The sources take 0.56 and 0.35 of `get`'s median, and `os.CopyFS` takes as long from a local directory as from the
network. In `BenchmarkTree`, the tar stream's goroutine takes 0.24 s of CPU: 0.09 s for `archive/tar`'s headers, 0.07 s
for opening the files and 0.05 s for reading them. `fs.FS` takes 0.17 s. A path for cached packs that creates no
contexts would save only part of that, so it was not built. The goal needs a consumer that creates files in parallel.

## The first 5 GB download

It took 18 s against 8-9 s for later ones. The likely cause is the virtual machine, whose free pages go back to
the host: `dd` of 1 GB to tmpfs took 3.2 s on such pages and 0.85 s on pages that were just freed, which is
12 s for 5 GB. The benchmark now writes and deletes a file of the same size first. At 1 GB the first download was
only 14% slower without that, and 31% slower with it, so the explanation is not confirmed.

## Archived sites, mirrors and truncation

- **Sandbox.** With `allow-top-navigation`, `allow-popups-to-escape-sandbox` and `allow-scripts` under `script-src 'none'`, Chromium follows `_top`, meta
  refresh and PDF links on path URLs. No flag allows links into a sibling frame, or a PDF in a frame. Dropping `sandbox` would, but gives pages the origin of a
  program that embeds the gateway. Those cases work on `CID.lumen.HOST` instead.
- **Truncation over HTTP/1.0.** The TCP reset covered only failures that the gateway noticed, not its own death. Generated bodies are now produced twice, first
  to count them. Doing that for every client would delay a large tar by all of its manifests, so HTTP/1.1 keeps chunked encoding.
- **fsspec** takes every quoted `href` for an entry, and `./name` matches no glob. Entries lost the prefix, and breadcrumbs their quotes. The tar link became a
  button, which `wget -r` does not follow.
- **Charset.** Sending none would garble undeclared UTF-8, so it is sent if the first block is UTF-8 and declares nothing. Latin-1 plain text whose first
  16 KiB are ASCII was mislabeled: see K17.
