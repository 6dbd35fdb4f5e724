# Repair by risk

Fixes F500 and F501, and narrows K1 and K5. The baseline is a5fea08.

## Problem

| Fault | Evidence |
|---|---|
| F500 | In a full network of 30 nodes, uploads took the space of 12 replacement nodes. 54 of 195 files stayed at 1 or 2 replicas, and the next loss destroyed 21 |
| F501 | Repair stopped at 3 replicas for a day. Three losses of 30% of 40 nodes, 16 minutes apart, destroyed 8 of 559 chunks |
| Durability | The model gave 8.2 nines a year for files. Most of the loss came from files with one parity chunk, and from the 0.8% of chunks that had drifted onto rented nodes alone |

## What each change gains and costs

`go run -C bench ./durability -compare`, which calls the product's policy and planner. Its first row agrees with the model from which it was derived (6.5, 7 GB, 8 nines).

| Rules | Storage over content | Repair, GB a node and month | Nines for a file | Nines without parity | Files lost of 3.2 million if 30% of the nodes go; if all rented ones do |
|---|---|---|---|---|---|
| a5fea08 | 6.47 | 7.0 | 8.2 | 5.2 | 180; 8,600 |
| Only the mix of holders | 6.69 | 8.1 | 9.8 | 5.8 | 120; 1 |
| Only the second parity chunk | 6.57 | 7.1 | 8.5 | 5.2 | 98; 5,100 |
| Only the extra replicas | 6.77 | 7.6 | 11.1 | 7.8 | 20; 700 |
| **All three** | 6.89 | 8.4 | 11.7 | 7.8 | 9; 0.002 |

Two more seeds gave 6.87 and 6.89, and 11.7 nines. With home nodes that last 6 months, storage is 7.04, just over the goal of 7, because surplus replicas live longer.
The archive in the model has only files from 20 MB. A small file takes 7.9 times its size, and 11 nines would need 11 replicas of it.

The mix has another cost: a chunk has 2.9 replicas on rented nodes on average, down from 3.5. Its effect on downloads after months of churn was not measured.

| Change | Storage | Repair traffic | Upload time |
|---|---|---|---|
| Repair reserve | Uploads can use 10% less | None | None |
| Mass loss | Surplus replicas if the holders return | In `successive-losses`, 1,410 and 1,330 MB instead of 325 and 219 MB. That includes the sixth replicas of its files; the other copies were due a day later anyway | None |
| Second parity chunk | Parity is 12.2% of the `peak` catalog instead of 10.4% | In proportion | 45 MB: 17.1, 15.2, 16.6 s instead of 16.6, 14.4, 16.0 s, for 8.5% more bytes |
| Extra replicas | 40% of content without parity, 20% of files below 32.5 MiB | The same, once | One round trip for a file of one large chunk. 1 MB: 2.7, 1.7, 2.6 s instead of 2.6, 1.7, 2.3 s. 20 MB: 11.3, 9.1, 10.2 s instead of 11.3, 8.7, 10.2 s |

Upload times are the means of one uploader at 40 Mbit/s on 40 nodes, in virtual time, for three seeds. They compare whole builds, at a size that only one change affects.
The lost chunks of the full test were not compared with a5fea08; in the small one, disabling the detector loses 6 of 60 instead of 1.

## The reserve

[unequal-disks.md](unequal-disks.md) has since moved most of it to the nodes that join a filled network.

Uploads stop at 90% of the quota, or of what the disk leaves. A loss of 40% leaves 7.7% of the chunks at one replica and 23% at two, so bringing them to 3 takes
6.9% of a network that was 90% full.

| Option | Result |
|---|---|
| One reserve for all repairs | Rejected by that arithmetic: repair to 5 takes 36%, and would fill it first |
| A reserve that follows the known shortage | Rejected: the empty replacement nodes that uploads fill know of no shortage, and uploads came 30 s after the loss |
| A third of the reserve for drains and for fourth and fifth replicas, always | Failed. On the real processes of F500, 2 of 177 files stayed at 2 replicas: 6.7% is too little |
| That third withheld while the repairing node sees a mass loss | Failed. Record keepers often see it first, and the holder that they ask then used the reserve: 40 replicas there for 27 urgent copies |
| **That third only for copies that are due without the mass loss** | 30 replicas for 27 urgent copies. On real processes no file stayed below 3 replicas, in two seeds that needed 73 and 56 copies |

The 3 further replicas were the remains of refused uploads. With one empty node in a full network, every refused upload left a replica there, and its "urgent" repair
took the reserve. A chunk that the provider tables show as never announced is now repaired outside it. One test seed left a third of the chunks on a single survivor, which
needs 54 copies for a reserve of 45: the arithmetic above assumes independent holders.

A tenth of a quota of a few chunks holds no chunk, so a store also leaves room for one more of the offered size.

## Mass loss

A node calls it a mass loss when a fifth of the holders that it watches, and at least 3, have vanished within 10 minutes, and have stayed away for 5. Under the churn of `peak`,
a tenth of the home nodes are in that state at any time. 40 minutes of that churn on 60 nodes copied no large chunk.

A rule for each chunk alone was rejected: a chunk that has lost one holder of five looks the same in both cases, and leaving it at 4 triples its loss in the next event.

The first version failed the test of successive losses in 5 of 6 seeds. It took three corrections:

1. Provider records and surveys go on naming the holders that the first loss destroyed, and each new holder starts their timers at 0. They then counted for another day, and
   chunks stayed at 3 or 4. During a mass loss, a holder that a node has never seen no longer counts.
2. A node that had missed the first loss, and was the only survivor of the second, counted a holder of the first (2 of 15 runs). A mass loss now includes the holders that were already absent.
3. By calculation, absence timers that advanced once a scan could read 5 minutes after an outage of just over 2. They now advance four times as often.

With the default timers on 40 nodes, all surviving chunks of 560 had 5 replicas before each loss. 6 were lost, where independent failures predict 4.1, and all 4 files with parity were read back.

A node that was stopped, suspended or cut off finds all departures of that time at once, about 15% of its holders. It therefore counts only those that it has seen since.

## Which chunks get more replicas

| Option | Why not |
|---|---|
| A rule by size alone | The full chunks of a 10 MB file look like those of a 1 GB file |
| A count from the writer alone | Content of earlier releases gains nothing, and each small chunk needs a marker file |
| The writer stores 7 | Slower uploads, and a command that exits cannot finish them in the background |
| 2 parity chunks for every group | 40% more bytes from the uploader of a 20 MB file, against a limit of 25%. A sixth replica costs the uploader nothing |
| **7 below 256 KiB, and the writer's count above** | Chosen |

The writer sends the count after the chunk is saved, in a `STORE` without a body, because a pipe's length is known only at its end.

## The mix of holders

Urgent copies went to primary nodes, although the absent holders were mostly home nodes, and the surplus then kept departed home nodes from being replaced.
An urgent repair now aims at 2 primary holders of 3, any other at 2 home nodes, and a chunk with no home node gets one.
The last rule has a cost when a network of servers grows by half within a day: the new nodes are not always-on yet, so chunks gain a sixth replica.

The model that proposed these changes had one rented replica a chunk, and dropped surplus replicas beyond 6. The first belongs to placement by capacity, and the goal does not need the second, which costs repair traffic.
