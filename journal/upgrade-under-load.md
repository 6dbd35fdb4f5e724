# An upgrade under load

## The problem

The only upgrade test had 10 idle nodes on loopback. `TestUpgradeUnderLoad` runs both unmodified binaries on 36 nodes, 10 of them behind
kernel NAT. Two old and two new clients keep putting, getting and asking for absent keys. All nodes are upgraded one by one,
the network is repaired, a third are rolled back and upgraded again, and every file is read by both builds and checked.

## What it found

| Finding | Response |
|---|---|
| Each of the first reachable nodes after the founders took about 30 s to report `caught_up`. It waited for a seat, which its earlier build had just declined. | Before the repair, a node does not wait for one. The whole upgrade takes about a minute. |
| A rolled-back node never reports `caught_up`, for lack of a quorum of old nodes. | Right, since it must deny no key. The test had expected otherwise; it now checks that every replica is verified during the rollback. |
| The old `put` is refused, after 30 s, once most nodes are upgraded. | Known, and an upgrade step. |

## Result

One run of 205 s at dea75b5, with no violation.

| Command | Old client | New client |
|---|---|---|
| `cat` of a saved file | 1,494 right | 1,543 right; the slowest of either took 0.9 s |
| `put` | 117 saved, 8 refused | 339 saved |
| Absent key | 194 not-found, 36 timeouts | 90 not-found; 42 timeouts, all before the repair or while nodes were rolled back |
| `check` | | 819 healthy |
