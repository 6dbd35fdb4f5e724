# Publishers' quotas

Nothing is ever deleted, so one mistaken `put` of a large disk could fill the network for good. `catalog usage` summed the sizes of entries, which counts shared
content twice and misses every upload that failed before its entry.

## What to count

| Option | Why not, or why |
|---|---|
| A ledger of charges among the voters' statements | Earlier uploads and a5fea08's programs write none. A killed upload leaves a reservation that is too large, and a lost shard loses the ledger |
| A counter beside the marks | Marks are anonymous, so voters that copy them cannot merge counters exactly. A chunk with under 5 receipts has no mark |
| Asking every holder | One request to each node, and replicas have to be divided by an unknown count |
| **Summing provider records** | Chosen. They exist for every chunk with a replica, from any release, and name its publisher. There is no new stored state, only 4 bytes of index for each key |

Only the last was built. Within a prefix that has fewer than 20 nodes, each of them keeps all records, so one lookup and a scan count a region exactly.
The client takes the median of up to 8 tables. Beyond about 700 reachable nodes it samples, and an upload stops sampling once three standard errors are
small beside the distance from the quota. Computed for 25,000 nodes and chunks of 4 MiB, that margin is at most 7% for 100 GB and 2% for 1 TB. No network of that size was run.

The first version asked whether a table was among the 20 closest, counting unresponsive nodes. After a mass failure, no live table would have answered.
Tables now answer for the region that they have copied.

## Where the quota is stated

A second certificate format would make every a5fea08 node refuse the key's chunks. A separate signature in the key file, like a moderator's, could be deleted,
and the coordinator could not see it. So the subject of the certificate ends in `/quota=BYTES`. No name with a slash could publish in the catalog before.
The key file has a `quota` line, which a5fea08 rejects, so that an old program cannot upload with it by accident.

## Who enforces it

The uploader's own program. A node sees 5 in *N* of a publisher's chunks, so it could enforce only a quota that is large beside the network, and a wrong
refusal by nodes would be hard to explain. The aim is to stop mistakes, and revocation stops the rest.
A path is refused before anything is sent. A stream is refused at the first new chunk that does not fit. An upload measures again after each eighth of the quota,
which bounds what concurrent uploads overshoot.

## Updates (F791)

The early check estimated parity as a quarter of the size, but an update's content gets at least 2 parity chunks. An update of 1 MB with 1.8 MB left was sent,
and published without its parity. Updates now have an estimate of their own. Near a limit the check reads the input once more, so it skips streams.
