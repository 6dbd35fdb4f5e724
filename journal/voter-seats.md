# Seats by failure domain

Fixes F510 and F563.

## Problem

A seat changed hands only for an always-on node whose key began with the shard's 4 bits. Below about 320 always-on nodes, the first ones
kept the other seats of all 16 shards. In a network of 700 whose founders shared a provider, its outage left 1 to 4 of 20 voters.

## Options

| Option | Why not |
|---|---|
| A hard limit for each /16 | A network on one host or provider would have 4 voters |
| The exact 20 closest keys | It is blind to domains, and every new node can cause a change |
| Classes by the most crowded level | If all nodes share a /8, all are in the worst class, and the /16s no longer matter |
| **A sum of costs** | Chosen |

A seat costs more for each level (/24, /16, /8) at which its domain is crowded, for not being always on, and a little for each bit of distance.
A candidate is rated as one more seat of its domains, so each swap lowers the sum, and swaps end; `TestSeatsSettleForRandomAddresses` checks that.
Distance alone is worth only a batch of 4. The /8 level is for a provider with adjacent allocations, as in the testbed.

A home node beats the tenth always-on node of one domain, but not the fifth: home voters make absent keys time out under churn, and a
majority needs only that no domain has 10.

Voters of a5fea08 store no entries, and leave by their own rank. They cost most, and the leader expires the surplus ones.

That was not enough. In an independent check of 25 nodes, of which 40% stayed on a5fea08, no upgraded node was left to take a seat, so the import never began, and names worked for
neither release. Five such voters could also acknowledge an entry that no listing has. They were then left at most 4 seats, with or without a replacement. A cap alone failed, since one with the first key leads its release and recruits more, so none gets or keeps that seat. Any of them also leads during an outage of those before it, so after the import they keep no seat at all. The cost is that the others
wait for a seat in a short list, and so never report `caught_up`.

## Eviction before the import (F563)

The import still completed beside up to 4 voters of a5fea08, and their eviction waited for every active voter. With one voter stopped and the 9 upgraded ones with the lowest keys
paused, that release acknowledged uploads that no listing had, and resolved edition 2 after edition 3, in 4 of 4 runs on 25 processes. In its source, the first responsive active voter
leads, and recruits if any 5 open voters answer. Upgraded voters take that change, since the list has no certificate yet.

| Option | Why not |
|---|---|
| Upgraded voters refuse the durable requests of a5fea08 voters after the import | Not built. It leaves the import itself open, and those voters could not drain and would report a lost quorum |
| Wait for the compaction of their seats | Not built. It is not needed: a5fea08 lets a closed seat lead only if no active voter answers, and then has no write quorum |
| **Close their seats, and then import** | Chosen |

Once the voters that do not answer as upgraded are fewer than 5, the leader expires them all, which needs no compaction quorum. That includes stopped voters, whose release is unknown.
An upgraded one is recruited again when it returns. The import needs a durable probe in which all active voters answer as upgraded, so at most 4 nodes have the earlier list, and they cannot recruit.
Nodes of a5fea08 are now recruited only while fewer than 5 voters are upgraded, which replaces the cap and its rule about the first key.

A recruitment that an a5fea08 leader has begun before its seat closed can still add up to 4 seats, and those could recruit more during an outage. So upgraded voters also answer no probe of that release
once under 5 of its voters are active: the recruits then have no write quorum. Waiting for the list's first certificate would close that too, but delays the import by a minute, and forever while a closed voter is down.
An upgrade that pauses with 5 or more voters of a5fea08 while a voter is down still has no catalog until that voter returns or expires.

## Results

`founder-provider-failure`, 300 nodes, virtual time, seed 1, one run each:

| | Uploads | Publications | Resolutions |
|---|---|---|---|
| a5fea08 | 149 of 149 | 56 of 85 | 56 of 56 |
| Seats by cost, and majorities | 149 of 149 | 85 of 85 | 85 of 85 |

That size does not reproduce the refused uploads. In the simulator, a provider with the 25 founders and the best keys keeps at most 4 seats, or 9 if it
has 4 allocations or all always-on nodes.

## What failed

With 5 voters down, a batch filled the last vacancy and replaced 3 others. No compaction could follow, so the list had 28 seats. A batch now
only fills vacancies while a voter is down.

## Cost

From about 24 always-on nodes on, the shards have different lists, so a voter probes more peers.
