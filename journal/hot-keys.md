# Hot keys

## The problem

Two loads look alike and are not. Thousands of requests a second for one small chunk exhaust the
holders' uplinks with handshakes and replies, and fill the owners' tables with announcements. Hundreds
of readers of one large file exhaust them with payload, and a copy then takes seconds to make.

## The choice

Three mechanisms, all of which feed cache records that lookups return:

- A holder that sees 6 readers and a congested uplink, or 300 requests a second, **pushes** a copy.
- A reader that is starved asks a fast node near the key to **pull** one. This works when the holders
  run old builds.
- **Readers** serve the hot chunks that they have verified.

## `hot-key`

5,000 requests a second for 20-30 s, with light background load; one run each.

| Change | Result |
|---|---|
| Pushed copies and cache records | 1% succeeded |
| Concurrent fetches of one key share a lookup, and back off after a rejection | 100%, p99 11 s |
| Several pushes at once | No change: there were enough copies, but the way to them led through the 20 closest |
| A crowded node rejects with a short list of holders, not with 20 contacts | p50 103 ms, p99 530 ms; 2.3 s in the first 5 s; neighbors 415 against 419 ms |

The last row also moved from six machines to twelve, so its gain is not the change's alone.

## `flash-crowd`

One run each, on six 8-core machines.

| Change | p99 slowdown | Send ratio |
|---|---|---|
| One push at a time | 12.4 | 1.39 |
| Parallel pushes under a crowd | 4.03 | 1.63 |
| A node takes one large copy in 8 s | 4.50 | 1.40 |

Parallel pushes thrashed: nodes took copies of every chunk, and were overloaded before they served one.

## Each mechanism by itself

`flash-crowd`, seed 1, at 70a49b8, on fifteen 4-core machines that were 57-69% busy. The run ends 24 s
after its measured interval.

| Mechanisms | Downloads finished | Share of the bytes delivered | Send ratio |
|---|---|---|---|
| None (`DisableSpreading`) | 0 of 300 | 5% | 18.6 |
| Reader caching alone | 0 | 18% | 5.36 |
| Pushed copies alone | 0 | 79% | 1.72 |
| Both, and pulls | 300, p99 5.04 | 100% | 1.47 |

Readers cannot serve a chunk until they have all of it, and a crowd that shares five uplinks evenly
finishes none. Pushes create the first copies. With pushes alone no reader finished, although 79% of
the bytes arrived; that fits one chunk whose holders cannot push, but was not traced. Reader caching
with pushes and without pulls was not run.

## Not measured

`hot-key-control`, rates above 5,000 requests a second, several hot keys at once, signers that crash
during a crowd, and what spreading costs `peak` apart from the comparison with `peak-cold`.
