# Fast holders with default settings

## The problem

`peak-diverse` had a p99 of 2.93. No node is always-on for its first day, so holders were drawn by weight among the
20 closest, and a tenth of the chunks had directly reachable holders with 400 Mbit/s or less together.

We guessed that nodes did not know their uplinks. They did: 197 of 200 had measured theirs within a few percent. The setup
shapes uplinks, so it gives a fair chance, and we left it alone. The rates were lost afterwards: lists did not carry them,
and the weight made 100 Mbit/s 25 and 1,000 Mbit/s 32.

## Options

| Option | Result |
|---|---|
| Each node scales its own weight by its peers' rates | Not built: 32 levels cannot span 1 to 1,000, and it needs two rounds of gossip |
| Lists carry rates, and the planner caps them at 4 times the geometric mean per unit of quota | Failed in the model: a slow majority caps the fast nodes, and a chunk got 4 Mbit/s in a network with 29% at 300 |
| **The cap is 4 times the mean of the capped rates** | On 20,000 nodes with the links of `peak-diverse`, the worst of a million chunks has 301 Mbit/s, and p1 has 1,000 |

On the links of `peak`, always-on nodes' shares are unchanged: 0.62, 0.98 and 1.42 times the mean at p1, p50 and p99.
Small chunks ignore uplinks, so that readers of the first release still predict them.

## The writer did not follow its plan

With that planner the tail was still chunks on slow nodes. A log of every write showed that the preload overloads the host,
and that an overloaded writer ends up on the idle nodes, which are the slow ones:

- A lookup dropped late answers and returned as few as 1 node. The writer took that for a small network, and ignored its table.
- Primary nodes rejected as busy, and were not asked again.
- A hedged copy and its substitute both finished, and displaced a copy to a primary node.

We fixed the three together. Rounds of copies that ended with under 3 fast holders fell from 135 of 840 to 1 of 822.

Real processes on one 8-core machine, 200 nodes, seed 1, **all readers at 1,000 Mbit/s**, files up to 120 MB, 290 downloads:

| Each on top of the last | Holders' Mbit/s: min, p10 | Slowdown p50 | p90 | p99 | max |
|---|---|---|---|---|---|
| ebd93f6 | 36, 395 | 1.35 | 1.93 | 3.47 | 17.66 |
| Placement by capacity | | 1.34 | 1.76 | 2.73 | 3.76 |
| The writer keeps primary holders | 605, 1,601 | 1.23 | 1.59 | 1.99 | 2.15 |

With the scenario's own readers, and other changes up to 4cfb30a, at 1.6 times its load per node: p99 1.82, **3.14** and 1.75
on seeds 1-3, of about 270 downloads each. In seed 2 the host dropped 291,000 packets, and the slow downloads came in two
bursts. At the scenario's own load, with no drops, c66a522 gave 1.35 on that seed. All leave out downloads that began within
2.5 ideal times of the end. `long-crowd-diverse` with 200 nodes and 300 readers gave 1.04 / 1.95.

## No gain at 5 times the load

On 72 nodes, p50 / p99 was 1.15 / 2.79 before and 1.18 / 2.64 after, on a host over 90% busy. Rented uplinks were 90% used, and
directly reachable home uplinks 77-95%, both ways. Only uplinks behind NAT were idle, at 28-55%, and nearly every chunk has such a holder.

## Chunks that are already slow

A sixth replica would cost a fifth more storage for good, so the slowest holder hands its own over. This has only a test in virtual time.

## Spreading a parity group

Readers predict primary holders from the key alone, so only the other two replicas can depend on the group. The writer's last
65 chunks stand in for it, which needs no interface to the code that forms groups; concurrent uploads dilute that window.
For 13 chunks with 1 parity chunk on the same candidates, lost groups fell from 0.0046 to 0.0026% when 20% of the nodes fail
(23 and 13 of 500,000 trials), and from 1.24 to 1.08% at 40%. In a large network, a group's chunks seldom share candidates anyway.

`provider-failure` on 200 nodes: all 95 downloads succeeded, at 1.05 / 1.27, and no upload was refused. Uploads had 64% of
their uplinks, at 2.7 times the usual uploaders per node and 90% host CPU.
