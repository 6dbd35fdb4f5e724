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

## Mass join

In one of three runs of `peak` on a host that was short of CPU, only the 5 founders caught up for over a minute. Its logs were lost, so the cause in that run
is unknown. No node catches up beside a vacancy, and the simulator found several ways to keep one. It started 55 nodes beside 5 founders, with 40 seeds:

| Fault | Time until 55 of the 60 nodes had caught up, before the changes: median, worst |
|---|---|
| None | 9 s, 11 s |
| Routing tables fill within 10 s | 10 s, 20 s |
| Pauses of 3 s | 19 s, 31 s |
| 5% of the messages lost | 71 s, 129 s |
| Maintenance waits 20 s for CPU time | 97 s, 107 s |
| 10% of the entries missing from each routing table | 10 s, never. Exactly the 5 founders had caught up |

Each cause has a test in `mass_join_test.go`:

- A certified list of 5 needs all voters to know all 4 recruits, and the leader proposed the same ones without end. A node that waits for a seat now calls the voters,
  and a failed proposal is followed by other candidates. Calling only the first voters was not enough, since a recruit may become the leader (seed 32).
- A failed first certificate left the list locked for 64 s. Repeating its lost calls was tried first, but 1 of 16 runs of 30 real processes still stalled: a voter had
  collected the certificate while the leader added seats, so 6 locked voters refused the list of the other 4, which could not write. The collector now releases the lock
  when it fails, and waits until the list has been unchanged for 8 s. A collector that stops, a lost release or a restart under the lock still costs the 64 s.
- Each batch of recruits waited for the throttle. Exempting the leader was not enough (seed 6): recruits that knew only the first 5 voters could not verify
  the later certificates, and their refresh waited too. Both now wait for at most 1 s.

Two options were rejected without a run. Endorsers could dial the recruits that they do not know, but one voter could then direct all others at any address.
The first certificate could wait for the vacancies to be filled, but a candidate that always declines would keep the list unprotected.

## An uncertified change outside the list

Seed 2190 of the statements deadlocked. A node without a seat signs nothing, so the first certificate passed over its uncertified expiry. It was recruited later,
never had the list of the others, and so prevented the unanimous round that the other recruits needed to open. Such a node now takes its first certificate
in place of its list, and a candidate with a change that the leader refuses gets no seat. The first version of that rule accepted a certificate that the voters
of one subnet had signed for only their own seats. A voter still keeps such a change (F560).

## Costs and limits

A change takes one more round trip, and a list grows by 0.8 kB. A voter of a5fea08 cannot propose, so the leader sponsors its justified changes, once in 32 s.

Endorsers cannot see whether the author of a compaction or a retirement has copied everything. Keys are free, so the subnets are the only cost of 5 seats. The threat model has the rest.
