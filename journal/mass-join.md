# Costs that grow with the network

## Problem

Voters, uplink records and the NAT budget had run on at most 1,000 nodes. We read them for costs that grow with the number of nodes, for
a start of 20,000 within 30 s. The figures are from small tests or calculated, and none is from a network of that size.

## Changes

| Cost | Before | After | Source |
|---|---|---|---|
| A wide table takes 14,000 joins and 14,000 uplink updates | 2.25 CPU-s | 0.86 s; 0.09 s in a client or behind NAT | `BenchmarkMassJoin` |
| Bytes that it receives for each join, from one partner | 598 | Under 300 | `TestMassJoinIsReceivedOnce` |
| Time for which the first 20 voters get every write of all shards | About 50 minutes (calculated) | Under 20 s once candidates are known | Script `growth_to_many_always_on_nodes` |
| Requests of a node whose list refresh changes nothing | 21 | 1, and 21 every third time | `TestClientWithAnotherListCausesNoProbeOfAllVoters` |
| Pings of one probe round when failed nodes return | Up to 255 | Up to 31 | Calculated |
| Voters that an uploader behind NAT dials | 320 | 112, and more for its first chunks | Calculated |
| Long flows that a client sustains within 1,000 NAT entries | 5.2 a second | 8 | `TestSteadyDialsUseTheWholeMappingBudget` |

Among 130 nodes in virtual time, with all sessions dropped before each chunk, a write behind NAT took 17.6 handshakes in version 3 and 23.6 in
version 2. About 8 of them are to voters and their sources, which a long upload reuses. A read took 2.8 and 4.6. So a long upload from behind NAT is
still limited to roughly 16 to 24 Mbit/s. Only fewer nodes for each chunk would raise that.

## Rejected

| Option | Why |
|---|---|
| Verify a sample of each batch of records | A forged update has two followers at each hop, so it spreads unless over half are verified. |
| Write marks to 7 voters, without spreading them | The voters' buckets would always differ, and each merge would copy whole shards. |
| Keep a sync partner for one overlap after a large batch | One sync interval too short: 326 bytes a join. |

Leaving new records unverified needed one more rule. A verified older record from a slower partner replaced the unverified later one, and was
passed on. The stored record is now verified when such a conflict occurs.
