# K83: paths that only tests and simulation had covered

- **Found by** review of the test coverage (a model).
- **Runs.** All are on separate processes of one machine with 3 cores, once each unless stated. [K19](K19-unexplained-timeouts.md) has those of K77 to K82, turnover, hung disks, clocks and the merge.
- **Cost.** None.

| Path | Run | Result |
|---|---|---|
| No `mmap` | 8 nodes on a FUSE file system without shared mappings, sockets, directory sync or a size. The next four rows use it, once with EIO and once with EBADMSG | All commands worked |
| Bad sectors | In different blocks of all 5 replicas, in all trailers, and in 4 whole files | Every read was correct, and every later check passed |
| Failed writes | `write`, `fsync` or `create` fails on every node | Uploads were refused with no receipt, and succeeded within 12 s of the fault's end |
| Failed disks | Reads of records, all reads, or all operations fail on every node | Correct bytes or timeouts; every check passed within 10 s of the fault's end |
| Unreadable files at a start | Each file of the data directory in turn | The node ran, except without `node.key` or its lock, which its error named |
| Local denylists | 8 nodes; reads, edits, an invalid list, a restart, damage, repair and drains | Found [F300](F300-check-misses-partial-denylist.md); passed twice after its fix |
| NAT budget | 800 nodes and Linux's address translation; 60 uploads and downloads through one node | At most 472 entries, against 785 for a reachable node. A client's upload of 400 MiB took 599, too few to test its limit |
| Slow holders | 12 chunks on 6 nodes of 4 Mbit/s; 3 of 100 Mbit/s join; `absence_timeout` is 40 s | 24 of 60 replicas moved, and then none. The slowdown fell from 4.4 to 1.1 |
| Untracked holders | **A build whose limit is 16 instead of 8,192**; 12 of 60 nodes are destroyed | All 19 short chunks returned to exactly 5 replicas, as without the change |

The last row's downloads of 20 kB, by a reader with no earlier download, had a send ratio of 1.63 to 1.78 in all 4 runs, with either build. We did not look for the cause (see K50).

Not run: over 8,192 real holders, because 1,400 nodes saturated the cores, and the Debian package.
