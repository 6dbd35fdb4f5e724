# Membership without catch-up

## The problem

The catch-up protocol probed every neighbor, and so hid two gaps in membership. A node pinged only one of its 10
closest nodes every 5 s, although provider records now follow the routing table. And tables forgot the other side of a
partition after 30 minutes: of 410 nodes split for 40 minutes, the tables had not merged 20 minutes after the heal.

## Choices

All figures are from virtual time, with membership as the only service.

| Change | Result |
|---|---|
| Ping each of the 40 closest nodes after 20 s without contact. | Among 46 nodes, every neighbor knew of a join after 1 s, and of a departure after 27 to 29 s. |
| Keep the 60 closest unresponsive entries for 7 days, and walk from one that answers. | 16 nodes with no bootstrap peer left merged 9 to 11 s after a split of 40 minutes. |
| At each rejoin, walk from a bootstrap peer that is not live in the table. | Two sides of 22 that had never met merged after 4 to 5 minutes, which is the wait for the first rejoin. |
| All three | The 410 nodes had 83,964 of 84,050 entries for the other side 20 s after the heal. |

All of membership, with table sync and reachability tests, sends 1.0 kB/s a node among 100 nodes without churn.

An ordinary lookup of the node's own ID does not merge tables: it starts from the closest known nodes, which are all on
the node's own side, and a distant bootstrap peer never enters its window. The walk follows only nodes that are not live in
the table. Gossip alone was not an option, because versions 1 and 2 have none.

## Two processes with one key

We considered three kinds of evidence, and built the last.

- Dialing the other process proves that it is live, but fails when both are behind NAT.
- A nonce that the other process echoes in its record is exact, but the first release echoes nothing, and a directory that
  was copied for an upgrade is the likely case.
- Each process already supersedes the other's records. Only a live process can go on doing so, and a peer can neither forge
  nor replay that. Both processes confirmed it after 24 to 33 s, and the survivor cleared it 54 to 62 s after the other stopped.

Neighbors had to keep the records of callers behind NAT for that, since those are in no table.
