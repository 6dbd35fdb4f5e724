# Certified lists

Fixes K35, for one volunteer.

## Problem

Any voter's list was merged, so one voter could replace it. Three earlier attempts required two senders, and failed on liveness: an honest author
that the others did not follow kept a list that nobody shared.

## Options

| Option | Why not |
|---|---|
| Count the senders of a list | The first receiver has only one. The author has to get consent *before* it commits |
| Each receiver judges each change | Receivers differ, so an attacker gives each voter another list |
| A certificate for each change of a seat | Tens of them, 0.5 kB each, travel with each list |
| A chain from the founding | It grows without bound, and existing networks have none |
| **Certificates of whole lists, beside the list** | Chosen. The list's encoding stays that of a5fea08 |

The author collects up to 8 signatures of the changed list, of which a receiver has to know 5. Concurrent changes keep one certificate each, until the
leader has their union signed. Refusing a list is like losing a message, so the safety argument is unchanged, and only liveness was at risk.

Signatures alone did not keep uploads going. One voter could also answer the first round of every write first and fail the second, change its own seat
without pause, be the leader and do nothing, or be a new client's first source. Each has a rule, a script and a mutation.

## What failed

- A certificate was dropped once a later list included it. But a merge carries a change forward one generation at a time, and discards it across two, so a voter
  kept a change that it could no longer prove (seed 4). Certificates are now dropped only if their combination stays the same.
- A list that arrived without its certificates had the same effect (seed 112 with checkpoints). A node now keeps whole chains for lists that it has already.
- Two sources for a client's first list were two keys of one host. They now need different subnets.
- A first certificate with 5 signatures could leave a voter with an uncertified change behind, so it needs all of them. A restored disk can still bring one back (seed 843).
  The leader now sponsors such a change if it is justified or repeats a seat. Otherwise that voter counts as down until it expires. Letting it drop the change was rejected: that is one more old disk.
- A node that ran twice changed its address while the first certificate spread, and split 6 voters into two parts without a quorum. A voter that has signed for it now takes no
  uncertified change for a minute, also after a restart (seed 1840 of the majorities).
- That lock was renewed by every proposal, and never ended (seed 2014). Only the first certificate sets it now, and a locked list does not change.
- A compaction removed the signers of a concurrent change, which split the voters for good (seed 4192 of the statements). Such a certificate may now have recently removed signers.
- A repair asked a node whose list it had refused for marks without end (seed 2159 of the majorities).

## Costs and limits

A change takes one more round trip, and a list grows by 0.8 kB. A voter of a5fea08 cannot propose, so the leader sponsors its justified changes, once in 32 s.

Endorsers cannot see whether the author of a compaction or a retirement has copied everything. Keys are free, so the subnets are the only cost of 5 seats. The threat model has the rest.
