# A check of the promises through every interface

The testbed was written together with the product, and could share its mistakes. So a model that did not write the code listed the promises of the brief, the README,
[the guarantees](../docs/guarantees.md) and the feature pages, recorded what clients sent and got back under faults, and checked that record. Its scripts are not in this repository.
[independent-check.md](independent-check.md) has the earlier checks, which did not cover updates, `sync`, search, the browser or TCP.

**In 26,302 requests it found no wrong byte, no false not-found, no stale name and no lost chunk or entry.** It found [three faults](#faults-of-the-product), in concurrent updates and in the change to TCP.
**After their fixes, [the same check](#second-pass) found no violation in 17,941 requests.**

## Method

Each node and client is the unmodified `lumen` program in its own network namespace, with 3% loss, round trips of 30 to 80 ms, and 30% of the nodes behind strict NAT.
The clients are commands on a public host, behind NAT, without UDP and through a local node; two gateways, one of them without UDP; Chromium; and in mixed networks the commands of a5fea08.
They run 21 request loops. Files have 0 bytes to 18 MB, three of the loops publish the same three names, and 8 to 25% of the uploads and syncs get a timer for SIGINT or SIGKILL.

| Network | Nodes | Runs | Setup |
|---|---|---|---|
| Current | 30 | 3 | Protocol versions 1, 2 and 3 |
| Mixed | 30 | 4 | 40% run a5fea08, and join a new network |
| Upgrade | 25 | 3 | a5fea08 founds it and publishes. 60% are upgraded under load |
| Full | 20 | 4 | Quotas of 20 to 45 MB, filled until uploads are refused |
| Drain | 20 | 1 | Three drains at a time, on idle cores, without the second phase |

1. **At most 4 nodes fail at once**, and every request has to succeed. Four signers are killed, paused or cut off right after an acknowledgement, and return only once every interface has read the file.
   Other rounds block UDP, or restart 4 nodes with old or empty disks. Nodes drain throughout the first two phases.
2. **Large faults**, in random order: a partition that changes into a one-way cut, an outage of 40%, the same right after 4 disks are replaced, and a crash of all nodes.
3. After the recovery, every upload and every listed edition is downloaded, and absent keys have to be denied.
4. Every replica and provider record is deleted. Only the marks can then prevent a false not-found.

The runs had 4 seeds, at 41740094, 264ac316 and e0521972. Nodes were killed or restarted 717 times, cut off 222 times and paused 195 times. There were 75 UDP blocks, 55 old disks, 45 empty ones and 28 partitions.

The checker has its own Ed25519, and uses `b3sum` on the signers' files. A failed read is permitted only if, at some time during its timeout or the 5 s before, the client lost every bootstrap peer,
every holder of a chunk or its relays, or its own local node. To test the checker, a script corrupts a record in 28 ways, such as a forged receipt, a stale edition and a lost update. It reports all 28.

## First pass

| Promise | Checked | Violations |
|---|---|---|
| A saved chunk has 5 valid receipts, and is on each signer's disk | 1,680 uploads, 2,910 chunks, 14,045 signatures | 0 |
| No acknowledged chunk falls below 5 replicas, apart from replaced disks; a successful drain leaves none behind | 636,226 samples; 29 drains that finished, and 72 that were interrupted or failed | 0 |
| A chunk is readable from its last signer, also in the browser, over TCP and by a5fea08 | 422 reads | 0 |
| A read gives the right bytes; a failed one leaves no output, or a right prefix | 9,741 reads by CID, and 1,761 final downloads | 0 |
| No false not-found | 20,650 requests, of which 850 had only the mark left | 0 |
| Absent content gives not-found, or a timeout during large faults, upgrades and for a5fea08 | 2,076 not-founds, 99 timeouts | 0 |
| A name gives its latest acknowledged edition and never goes back; `NAME@EDITION` gives that one; the content is that of one edition | 6,246 reads: `resolve`, `get`, `cat`, `ls`, `sync`, gateway and browser | 0 |
| Editions are distinct and ordered, and an update has all earlier acknowledged changes | 680 publications, of which 339 overlapped another | 0 |
| An unacknowledged edition appears whole or not at all | 329 editions | 0 |
| At one path, the later update wins | The same 680 | **76 (F851)** |
| An update ends | 1,122 attempts | **7 ran over 150 s (F850)** |
| An interrupted `sync` leaves only whole files | 272 | 0 |
| A listing, and a series of listings by cursor, has every acknowledged entry or fails | 774 | 0 |
| A search is right, or says that it is incomplete | 1,105 | 0 |
| A gateway's error names its cause and is not cacheable | 890 | 0 |
| The quota holds, and a full network refuses explicitly | 48,570 samples, 282 refusals | 0 |
| A node changes to TCP when UDP is blocked | 21 nodes | **6, and 1 timeout of a name (F852)** |
| All nodes catch up within 75 s of the last fault, and none crashes | 15 runs | 0 |

Seven reads by CID timed out, none with a signer in reach. One used a local node that had a fault. Six asked for one chunk in a full network whose five signers had all failed: two had lost their disks
62 s earlier, and three were down. Nine further reads ended with `no_node`, because their local node was killed.

## Faults of the product

All three are fixed, apart from [a narrower case of F851](../docs/known-issues.md).

| ID | Effect | Cause |
|---|---|---|
| F850 | Concurrent `put --onto` of the same path keep publishing. In a healthy network, 3 commands made 18 editions in 31 s. On idle cores, with at most 4 nodes down, 2 commands ran for over 150 s. Updates of different paths made one edition each | An update read the highest number only after its entry's chunk was saved. By then the other writer had seen the entry and reserved a number, so the first applied its change again, and they changed roles |
| F851 | A replaced version returns. A reader saw A's file in edition 3; B then started, and was acknowledged as edition 10; A published its file again as edition 25. The last edition was always a serial order | The same |
| F852 | A node that serves readers over TCP stays on UDP when that is blocked, and commands that use it time out | Acknowledgements on accepted carriers counted as proof that UDP works. With one busy gateway, 0 of 4 nodes changed within 20 s. In a build that leaves those out, 4 of 4 did within 1 s |

## Second pass

At 1517336a, with the harness and the checker unchanged: the first four networks with two new seeds, and the drain network with a third. The load was about 47 on 26 cores, and at most 63.
Nodes were killed or restarted 435 times, cut off 156 times and paused 161 times. There were 60 UDP blocks, 36 old disks, 32 empty ones and 16 partitions.

**No promise of the table above was violated,** over 1,239 acknowledged uploads and publications, 7,002 successful reads by CID, 4,067 by name and 1,199 final downloads. The checker again reported all 28 corruptions, for both seeds.

| | First pass | Second pass |
|---|---|---|
| F850: updates that ran over 150 s | 7 of 1,122 | 0 of 928. The slowest took 49 s, and was refused by a full network |
| F850: editions from 3 concurrent updates of one path | 18, in 31 s | 3, within 8.2 s, in each of 4 rounds |
| F851: a replaced version returned | 76 of 680 | 0 of 565, of which 267 overlapped another. The documented case did not occur, and was not forced |
| F852: nodes that stayed on UDP | 6 of 21 | 0 of 27. With one busy gateway, 4 of 4 answered within 1.2 s |
| Drains that finished within 40 s | 29 of 101 | 76 of 96 |

- **Drains.** Of the other 20, 13 were refused or unfinished in a full network, 6 had their node killed or paused, and one was still moving its last 14 of 268 chunks.
- **Repair.** Replaced disks took 461 chunks below 5 replicas outside the full networks, and 458 had 5 again at the end. The other 3 were in networks with a5fea08 nodes, where the run ended 140 s after the last replacement.
  In the full networks 39 of 211 were still below 5, 64 and 86 s after the last replacement. The checker sets no deadline for repair, and the cause of these was not traced.
- **23 reads by CID timed out, none with a holder in reach.** Seven used a local node that had a fault, and two were partitioned from all five holders.
  Fourteen asked for two chunks in full networks: the fifth signer had lost its disk 7 and 79 s earlier, and the other four were down.

Late changes were tried separately on real processes, without injected faults:

| Change | Result |
|---|---|
| `lumen-lab demo` without a file (F895) | 5 of 5 exit 0, on the busy host |
| A takedown of packed copies of another tree's manifests, parity lists and entry (F900) | That tree stays readable by CID, by name and through a node. If the copy of its root manifest is alone in its pack, it exits 6 until an undo, and the preview lists it: that is the known rest |
| A takedown of a file, then of its tree, then an undo of the first (F862) | A copy is refused |
| A key at its quota | `put --onto --remove` of a file and of a directory succeeds. One or 2,000 empty files exit 5, also together with a removal |
| a5fea08 clients after `put --onto`, in an upgraded and in a new network, each with 4 such nodes | The edition reads right by CID, directly and through a node of either release. Names and listings time out, or exit 1 through an upgraded node, and are never stale. Uploads exit 5 after 32 s |
| a5fea08 nodes | They store replicas, and start after their upgrade. Before any upgrade, `put --onto` exits 4 and names that cause |

The first test of F900 passed without testing anything: it copied whole replica files, which have a trailer. The preview's `hashed_count` showed that, and the script now requires that the copy hashes to the CID.

## Faults of the harness

- It took curl's exit code 18 for a broken download, although the gateway sends curl no error body on purpose, and it misread one of the browser's errors. The first two runs are left out for that reason.
- It rejected a receipt from the node on the writer's host. A command that joins by itself is another identity, so that receipt counts.
- It first permitted any timeout of a name with over 4 nodes down. It now requires that a majority of the possible voters may be missing, and the same records pass.

## Not covered

- Message types and answers under overload (promises 3 and 4), since the traffic is encrypted; power loss, since the data was on tmpfs.
- Takedowns under faults, revocations, `network repair`, `check`, parity, proxies, Firefox, IPv6, rates, and files above 18 MB.
- Timers of over a few minutes, and so the repair after a node's departure. In the first pass the host was also saturated, at a load of mostly 100 to 350 on 24 cores and over 1,000 for part of one seed, which throttles maintenance: only 11 of 81 drains finished within 40 s there, against 18 of 20 on idle cores.
- The voter lists were not recorded, so a timeout of a name near the limit of a majority is judged in the product's favor.
