# Marks and voter lists

Later decisions: [signed founding](signed-founding.md), [seats](voter-seats.md), [majorities](voter-majorities.md), [lost quorums](lost-quorum-reports.md),
[certified lists](certified-lists.md), [relayed votes](relayed-votes.md) and [what stays a limit](voter-limits.md).

## Problem

An independent check got not-found for saved chunks 511 times. Owners were replaced after 21 s of silence
without agreement, so the two sides of a partition each had quorums of their own. The same protocol refused
35-58% of writes after the loss of 40-50% of the nodes.

## Options

Five survivors must accept a write, and cannot tell a loss from a partition. That fixes the quorums: 5 to
write, all but 4 to deny. These were compared on paper; only the last was built.

| Design | Why not |
|---|---|
| Raft for each shard | A majority is often lost with 40% of the nodes, and an old disk votes twice |
| Voters listed by the root key | Every drain and every loss needs the offline key |
| Not-found from all voters | One stopped voter blocks it for a day |
| **Lists that merge by union, and shrink only by compaction** | Chosen: [docs/not-found.md](../docs/not-found.md) |

Within it:

| Question | Choice | Alternative |
|---|---|---|
| Size of a mark | 44 bits, 32 of them stored: 16.7 MB of heap a shard at 60 million keys | 64 bits take 30 MB, a node's whole budget |
| Who adds a seat | A voter, 4 at a time | If nodes add their own, thousands join at once, and a bounded list cannot merge them |
| Authentication of lists | The session of a voter or a bootstrap peer | Signatures double a list's size, and a self-signed seat lets anyone sign |
| Files | One journal, one sync for all shards | A file for each shard takes 16 syncs in a small network |
| Structure | Coroutines in one machine without I/O: about 0.15 CPU-seconds a seed | Goroutines under `synctest` do not reproduce a run |

The package has 3,100 lines, against 1,840 for catch-up, which had no file format, repair command or upgrade.

## Costs

Virtual time, 24 nodes, 100 ms, 3% loss, a writer with 20 Mbit/s; one run each.

| | Without marks | With marks |
|---|---|---|
| 16 chunks of 4 MiB | 30.42 s | 30.48 s |
| 256 chunks of 10 kB | 9.4 s | 10.8 s |
| One small chunk, new client | 0.68 s | 1.07 s |
| One small chunk, running client | 0.47 s | 0.67 s |

Idle, a voter of all 16 shards sent 1.2 kB/s, and a node without a seat 0.6 kB/s. In `absent-key` a denial took
177 ms at the median and 565 ms at p99; the rest of a not-found is the lookup.

Growth from 5 to 100 nodes in 30 s:

| | Calls | MB |
|---|---|---|
| Every node has another rank in each shard | 50,796 | 67 |
| Only always-on nodes do; announcements carry the list; no list goes to a peer that is ahead | 6,936 | 52 |
| Also 8 s between displacements (no gain; removed) | 9,240 | 55 |

## Randomized test

10,000 seeds pass, with 267,962 old or empty disks, 76,325 joins and 34,004 removed seats. In 19, the expiries after
the heal exceeded the bound on suspects, which ends the safety checks. 3,481 needed the repair command:

| Founders lost before founding | Upgrade | Too few voters to write | Interrupted repair | Too few voters to deny |
|---|---|---|---|---|
| 1,508 | 1,080 | 612 | 275 | 6 |

## What failed

- The first list named the best 20 founders that had answered. In one run only 40% of absent keys were denied in time,
  probably because home nodes had seats when churn began. It now names 5, and always-on nodes are recruited first.
- A node was not ready until it had a list, so a rolling upgrade could not get past its first node.
- A repair took the 20 results of a lookup for the 20 closest nodes. Just after the loss of 100 of 200 nodes it found 80
  of the survivors. It now relies on the first 5.
- Any reachable node could replace a list with one message.
- A voter with a read-only disk could not drain, since a leave must be synced. It now expires itself.
- The first randomized test found 18 of 29 removed rules in 600 seeds: too few lists changed while probes waited 5 s for
  cut-off nodes. Short timeouts, slow clients and maintenance at random times raised that. Six rules still need scripts.
- Seed 2875 denied a saved key. All voters had stopped before any other node had a list, and the test then made the survivors
  the bootstrap peers of the running nodes, so they founded the network again. No protocol can tell that from a first founding.
  The test now edits only the clients' network file, and the manual gives that order.
- Seed 3170 had a voter with an old disk, whose old voters and bootstrap peers were all gone. It trusted no newer list for
  30 minutes. A node that cannot refresh its list now probes that list's voters.
- With 30 nodes, 6 of them always on, churn had 5 of 20 voters down, and every absent key timed out. That is the price of the small write quorum.

## Founding with fewer than 5 founders

Scripts for the first release may start only 4 founders. 122c770 let 3 or 4 bootstrap peers that are all founders found a network with any other nodes. It passed 10,000 seeds, but
the independent check broke it at once: 3 bootstrap peers with empty disks and `--founder` in their settings, cut off with 2 new nodes, denied 8 of 8 saved files. It was reverted.

The script `emptied_bootstrap_peers_with_new_nodes` reproduces that case, and the mutation `first_run` shows that it detects it.

The independent check then found two more wrong answers. `--recreate` skipped the record of used keys, so a founder restored from a copy made before its
first start founded again. And two groups that upgraded while they reached only an old bootstrap peer each had a list, and denied each other's names. Such
lists now have an epoch of their own, which serves no names.

## Calls during growth

In `growth`, in virtual time, probes of all voters were 43,000 of 74,000 voter calls. Their triggers included every client with another list, and
shards that probed at different times shared no calls. A voter now remembers the digests of its earlier lists, asks one node about an unknown one,
and maintains all shards together. Probes fell to 4,400 and calls to 29,000. The three changes were not measured apart.

That change dropped the periodic reset of the peers that had declined a seat. The random test clears that set itself, and so missed it; the
independent check and a drain test did not. 4,000 seeds pass at 3634af4, and all 30 mutations were found at 2026c33. A test of the total number of calls was too noisy to keep: 11,000 to 15,000, against 17,000.

## Not-found with few always-on nodes

Shorter lists would deny more often under churn, and refuse more writes after a mass loss. Calculated for 6 always-on voters, and others that are up 80% of the time:

| Seats | A denial lacks its quorum | No write quorum after an independent loss of 40%; 50% |
|---|---|---|
| 20 (kept) | 13% | 0.03%; 0.6% |
| 16 | 3.3% | 0.5%; 3.8% |
| 12 | 0.2% | 5.7%; 19% |

A lost write quorum needs an operator, and a timeout does not. Names have [their own quorums](../docs/catalog.md) instead.

The tail of `absent-key` was not the voters. After their denial, a fetch waited 1.3 s for each unresponsive node of the lookup. Without that wait, for
up to 4 nodes, its p99 fell from 1,932, 1,720 and 2,021 ms to 1,107, 891 and 1,063 ms (real processes, seeds 1 to 3).

## Names refused after the loss of a fifth

In `drill` on 20,000 nodes, named uploads were refused in two shards, with 14 of 29 and 13 of 31 voters confirming. A name needs all but 9 listed voters.
A fifth of the nodes includes 10 of 20 voters with probability 0.26%, but 10 of 31 with 7.5%, and 12 of the 16 lists were longer than 20 at the end.
The 13 refusals with 0 to 4 confirmations all came from machines among the failed fifth, apparently cut off from the rest.

The run recorded no lists, so the cause of their length comes from the simulator. Compaction needs every active voter, but recruiting did not. With one voter
down, 4 recruits also made 5 voters that were not merged, so no recruit could merge. The leader added 4 more at each periodic probe, and merged voters left for them.

| Case in `replacement_test.go` | Before | After | Change |
|---|---|---|---|
| 1 or 5 of 20 voters down, then 30 better candidates | 40 listed; names have no read quorum | 20 listed; both quorums | Replacements wait for compaction |
| All 20 replaced, none down | Up to 28 listed; 30 to 34 s | Up to 24; about as long | The same |
| 1 to 3 of 10 voters down, then 10 more nodes | No recruit merges; no not-found | All merge | A batch excludes as many seats as voters are not merged |

No quorum changed. Leaving voters that have left out of a name's write quorum was rejected, by argument: one whose disk is restored to before its leave can be open
and merged in an earlier list, and be the tenth denial. A first version ended the search for candidates while the batch size was 0; the leader then did not probe again for 32 s.

The cost is that a shard stays on its first voters while one of them is down. Lists can still grow then, by substitutes and by the replacement of nodes that are not always on. The large run has not been repeated.
