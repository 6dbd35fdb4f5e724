# The gateway's disk cache

## Problem

Content beyond `--memory` was fetched again for each reader, and a restart lost all of it. Under load the gateway fetches parts of chunks, so a cache of whole
chunks would have stored little.

## Options

| Layout | Why not |
|---|---|
| A sparse file for each chunk, with a bitmap | The bound fails on file systems without holes, and each start reads every bitmap |
| A log of large files | Needs an index that survives crashes, and evicts by age instead of use |
| Checksums of its own | Detect a torn write, but not an edit |
| **A file for each fetched range, with the chunk's hash list** | Chosen. It costs 8 KiB for each range, and an entry in memory |

The name has the range, so a start only lists the directory. A read verifies the list against the key and the blocks against the list, so nothing is renamed or synced.
The hash list has to cross the local node's socket for that. The cache takes the place of the holders, below the checks of takedowns, which seemed to need no change.
An independent tester (a model) showed otherwise (F670): a client that has met no peer takes its empty list for complete after 2 s, which was safe only because it could fetch nothing.
A gateway that restarted without a network served a taken-down file from its disk. It now reads the cache only after the network has answered a fetch.

The first version sent a read to the network whenever 32 MiB were already being read, so one fast client depended on holders for a file that was cached. Reads now
wait their turn for up to 2 s, unless one has timed out in the last minute. Its throughput has not been measured.
