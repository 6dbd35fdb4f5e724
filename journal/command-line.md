# Command line and local transfers

All timings are from a devnet of 50 processes on one 32-core machine that was also running other
work (load average 58 to 140). They show large effects only.

## Using a running node

A command could copy the node's routing table and then join by itself, or send its fetches through
the node. It does the second, because that also shares the node's cache, sessions and bandwidth caps.
The socket carries chunk operations, not files: the node needs no access to the user's paths, and
receives signatures instead of the publisher's key.

HTTP over the socket was rejected without a trial. The order in which fetches start is their priority,
so each needs an acknowledgement before the next, and a frame of 9 bytes plus JSON is less code.

The socket first carried `download.Request` itself as JSON. A function field added to that type broke
every fetch through a node, so the protocol now has its own argument type.

`put` bypasses a node with fewer than 20 peers. A node never signs for its own upload, so a network of
5 would refuse it.

## When a devnet is ready

"Every node has joined and caught up" was not enough. A founder is caught up before it has met a
neighbor. If an upload arrived in that second, the founders that were still empty concluded that the
network was not new, dropped their claims, and the upload took 20 s: 3 of 8 runs of the API tests. It
looked like a transport stall until a goroutine dump showed the wait in the announcement. Waiting
until every node counts min(N, 20) members gave no stall in 40 networks.

## A slow mode on loopback (open)

One 5 GB stream took 135 s, where four other downloads of the same file took 14 to 38 s. The client
used four times the user CPU, and its profile showed request handling, not decryption or hashing.

The first guess was that the downloader allows too few outstanding bytes on a path of 0.1 ms. That
was wrong: allowing more brings the slow mode on every time. 1 GB, three alternating runs each:

| Downloader | Seconds | Client user CPU, seconds |
|---|---|---|
| Unchanged | 2.9, 4.0, 3.6 | 2.0 to 2.6 |
| A flat 20 ms of latency allowance in `getUsedRate` | 12.3, 13.9, 12.8 | 7.7 to 8.4 |
| That, and a queue target of at least 40 ms | 6.2, 8.6, 11.9 | 3.7 to 5.9 |

Neither was kept. The likely cause, not proved, is feedback: the client's receive goroutine
saturates, the delay counts against the holders, their ranges shrink, and smaller ranges cost more
CPU. A floor on the range size for short paths has not been tried.

## Overwriting

`get` refused an output named `.`, but the argument parser made paths absolute first, so
`--output . --overwrite` would have replaced the working directory. Trying the command by hand found
it. The check now compares file identities with the working and home directories and their parents.

## Failures that looked like success

All three came from `errors.Is` on an error of another origin, and were found by reading the code.

- `lumen cat` through a local node that was killed exited 0 after 4 MiB of 100 MB. The socket's `io.EOF` was wrapped
  in the fetch error, and `Reader.WriteTo` took it for the end of the file.
- `Put` took an input error that wrapped `io.EOF` for the end of the input, and published the truncated bytes.
- `Put` replaced an `ErrRefused` with the list of its own refusals. When that error was the context's cause, as in an
  `errgroup` of uploads, the list was empty, so it returned an unsaved CID without an error.

A second search found two more. Full disks and closed pipes were tried too, and already failed correctly.

- `ReadDir` of `Client.FS` returned the context's cause, so a cause of `io.EOF` ended the listing cleanly.
- The gateway aborted a tar stream by closing the connection, which in HTTP/1.0 is the regular end of the body. It
  now sends a reset. `netutil.LimitListener` hides `SetLinger`, so the command has its own listener.

## Private keys in an upload

A warning in the manual was the only protection against uploading `publisher.key`. The check has no override, so it
must not match other programs' files: a `private_key` value counts only if the file loads as a key or has Lumen's
comment. It runs on bytes that `put` has read anyway. A pass over the tree before the upload would fail earlier, but
would open every file twice, and was not built.

50,000 new random files of 4 KiB to a devnet of 6 nodes, all on 2 cores of a busy machine, in alternating runs:

| `put` | Seconds |
|---|---|
| Without the check | 7.3, 6.1, 5.2, 6.4, 5.3, 7.4 |
| With it | 4.7, 6.4, 7.1, 5.7, 5.7, 6.9 |

A profile of `BenchmarkPutSmallFiles`, which has no network, gives the check 1.2 µs per file, or 3% of the CPU time.
