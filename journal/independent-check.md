# Independent check of the promises

The testbed and its checker were written together with the product, and could share its mistakes. This
check was made by a model that had written none of either. It listed the promises
([docs/guarantees.md](../docs/guarantees.md)), tested them through the command line, and reviewed the code.

## Real processes under faults

A script, not in this repository, started `lumen devnet` on loopback with versions 1, 2 and 3, and gave a
fifth of the nodes a quota of 12 MB. Three writers ran `put` with new data of 0 bytes to 9 MiB. Four
readers ran `get` and `cat`, half of the time on the 3 newest files, and one asked for absent keys.

Most rounds saved a file, at once hit 4 signers of one of its chunks, and then fetched it. The faults were
SIGKILL, SIGSTOP, an emptied directory, an old copy of the directory, and corrupt chunks or
`providers.db`. Other rounds stopped 40% of the nodes for up to 28 s, with changes of version, or killed
all of them. At the end every file was read again.

The script recorded each operation. It verified receipts with its own BLAKE3 and another library's
Ed25519, compared each signer's file with the data, and measured quotas on the file system. A read was
*promised* if every chunk had a signer that had kept it and was up from 10 s before the read to its end.

| Run | Nodes | Code | Faults | Puts | Chunks | Promised reads | Other reads: right, not found | Absent keys: not found, timeout | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 30 | before the fixes below | 138 | 276 | 339 | 1,504 | 162, 24 | 98, 0 | 0 |
| 2 | 50 | e04063c | 154 | 331 | 409 | 1,757 | 150, 10 | 114, 2 | 0 |
| 3 | 14 | be54c6c | 76 | 305 | 361 | 1,283 | 181, 38 | 104, 0 | 0 |
| 4 | 30 | 44fa074 | 114 | 300 | 366 | 1,736 | 144, 12 | 92, 2 | 0 |

Each run had 120 to 150 s of faults. No put was refused; the slowest took 18 s. All 7,375 receipts were
valid, all 62 reads after the failure of 4 signers succeeded, and no quota was exceeded.

Every not-found for a saved file was for a chunk whose 5 signers had all had their copies destroyed, in
successive rounds. That happened to 52 of the 1,212 files: repair takes minutes, and did not outrun
disk losses this frequent. Runs 2 to 4 also searched all disks for a copy of those chunks.

After the last fixes, at ddf3189, the same script ran once more on 30 nodes: 278 puts, 1,762 promised
reads, 1,670 valid receipts and no violation.

As a control, a build that reports not-found after one denial failed with 29 false not-founds.

The first attempt at run 3 ended after 21 s, because a paused node's process no longer existed. A stopped
process can only be killed, and the host was shared, but the script had not kept the logs and the cause
is unknown. The same seed then passed.

Not covered: NAT, packet loss, power loss (the data was on tmpfs), overload, and unadvertised message
types, which the command line cannot observe. Only the testbed checks those.

## Review

The runs found nothing, and reading the code found these. Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A holder that sent one block and then rejected every request, as after a disk failure, kept a fetch open forever. After each back-off the fetch seemed to wait for the downlink, which restarted its timeout. | The wait suspends the timeout. | `TestFetchTimesOutWhenItsHolderKeepsRejecting` |
| One probe that a live peer never answered made a wait for the downlink count as a stall, so a slow reader timed out on healthy holders. | Late probes are ignored. | `TestWaitForTheDownlinkIsNotATimeout` |
| For a chunk of unknown size, a peer with false sizes kept an honest holder from ever being used. | A change of size marks a liar, and claimed sizes take turns, 4 at most. | `TestFalseSizesCannotHideAnHonestHolder` |
| A live peer that withheld `PONG` or `PEERS` blocked a join forever. Repair's calls had no timeout either. | Calls without a body end after 20 s. | `TestPeerThatWithholdsAnswersCannotBlockAJoin` |
| Table changes were charged as 16 KiB whatever their size. One peer queued 22 MB from a table of 1,000 nodes, against a limit of 8.5 MB. | They are charged by size. | `TestQueuedTableChangesAreBounded` |
| One peer could take all 512 keys of a node's cache records. | 128 per peer. | `TestOnePeerCannotFillTheCacheRecords` |
| `go test -race ./internal/node` crashed in the Go runtime, in a select on an expired timer under synctest. | `rpc.Sleep` makes no timer for a duration that has passed. | One run since, which passed |
| `lumen node` defaulted to a repair rate of 256 KiB/s, not the 512 that the simulation chose. | The flag's default. | None |

The first fix for false sizes failed its test. It still judged a stall by the time that each back-off
reset, which was the first fault again.

Seen in the code, not reproduced, and not fixed:

- Reports of silence in table sync are unsigned, so one peer can have every node marked silent until
  each refutes it. That still holds; `TestFalseUnresponsiveReportsCostOnlyTime` has since shown that it costs only time.
- A peer that names over 1,024 keys a second can fill the table that detects hot chunks.
- Concurrent fetches of one absent key on one node look it up one after another, so the last of many
  can get a timeout instead of not-found.

## A changed test

`TestVersion2BypassesTheRelay` used to bound the bytes sent by all nodes at 1.7 times the chunk. It now
bounds those of each node but the holder at 0.5 times. With `nat.Connect` disabled, both of its cases
failed in 5 runs of 5, with a relay sending 1.13 times the chunk. It would miss traffic spread evenly over
3 or more relays, which the downloader does not do, and it no longer bounds the holder's own bytes.

## Other changed tests

A model that wrote none of these changes reviewed them from their diffs and the surrounding code.

| Change | Verdict | Reason |
|---|---|---|
| The checker excuses a new reader when no bootstrap peer is reachable (b0d7946). | Accepted. It is a narrower promise, and a documented one. | A reader with no state has no other address. Only `lost_after_ack` is excused: wrong data and a false not-found still count. `TestNewReaderNeedsOneBootstrapPeer` shows that one live peer, or a reader with state, restores the violation. It also excuses a fetch during which each peer was down at some time, as it does for signers. |
| The cluster test's setup lasts 27 s, not 15 s (1b2e8d2). | Accepted, although it changes a timing. | The setup ends at a fixed time, before any fault or measured operation. The kill is still 10 s into the workload, and the workload and assertions are the same. The test no longer notices a setup that takes 15 to 27 s, which nothing promises. |
| `growth` lasts 125 s, not 95 s (a5819fe). | Accepted. It is stricter for safety, and looser for speed. | The faults, uploads and earlier read-backs are the same, and a new read-back follows the last drain. The goal of 100 drained nodes has 30 s more, and the old length missed it by 17 s, so the scenario does not show that 100 drains end by 95 s. |
| `TestStateCombinesOverlappingFaults` expects the uplink rate during the setup (2dc02a5). | Accepted. It is as strict. | It follows a deliberate change of the runner (5044efc), and still compares the whole link, so loss or a downlink limit in the setup would fail it. |

## After the work on the tail, hot chunks and CPU

The check of the record was repeated at 343dcfe and at edcf7af, with no violation. A second reading of the changes found
three faults, all fixed:

- A new test file had replaced one of the same name, and with it four fault tests. They were restored unchanged, and pass.
- A peer that only pretended to make a copy could keep a slow holder redirecting every reader to it, until they timed
  out. Copies now get half of the time after 15 s. The figures of c8e03ef predate this bound.
- The probe of a full disk did not evict the cache first, so a cache could make a node refuse replicas.

## After streamed forwarding

Another model, which had written none of the code, wrote a new script and read the changes from 54206c1 to 6b0292d.

The script follows the method above, with 130 s of faults a run and the data on a disk. It adds directories, standard
input, ranges, the gateway and its tar streams, commands through a local node, 30 concurrent readers of one file, and
upload caps of 25 Mbit/s on 2 nodes in 7. Further faults are SIGTERM, a new key, and the fifth signer going down too,
when not-found is still a violation. One line is added to the build, to log a message type that a node cannot decode.

| Seed | Nodes | Code | Faults | Saved files | Valid receipts | Promised reads (after 4 signers failed) | Other reads: right, not found, failed | Absent keys: not found, timeout | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 30 | e5744f8 | 110 | 197 | 1,435 | 1,691 (39) | 204, 0, 0 | 101, 1 | 0 |
| 4 | 50 | 1b54849 | 153 | 233 | 1,710 | 1,833 (42) | 224, 0, 0 | 98, 0 | 0 |
| 5 | 14 | 1b54849 | 82 | 263 | 2,065 | 1,543 (39) | 347, 9, 3 | 134, 0 | 0 |
| 6 | 30 | 1b54849 | 117 | 214 | 1,580 | 1,708 (45) | 283, 0, 0 | 108, 1 | 0 |
| 3, `-race`, 100 s | 14 | 1b54849 | 35 | 81 | 720 | 488 (21) | 42, 0, 0 | 85, 0 | 0 |

No put was refused, and the slowest took 25 s. Six puts and two reads failed because their local node was down. The 9
not-founds were for 6 files with a chunk whose 5 signed copies had all been destroyed, within 2 minutes: repair is slower.

The first run of seed 3 reported 3 chunks with 4 signers, which was the script's mistake. It discounted the local node's
receipt, but with fewer than 20 peers `put` joins as a client, and that node is not the writer.

Two broken builds served as controls (seed 2, 24 nodes, 70 s):

| Defect | Violations |
|---|---|
| Not-found after one holder's denial | 36 false not-founds, 1 failed promised read |
| Receipts without a write, a bit flipped after verification, and `FORWARD` sent to version 1 | 193 missing replicas, 89 false not-founds, 11 failed promised reads, 28 wrong reads, 1 node with an undecodable message |

NAT and relays, packet loss, power loss and answers under overload are still checked only by tests and the testbed.

### Review

| Fault | Fix | Test |
|---|---|---|
| `STORE` and `RELAY` now recycle an incomplete body after their reply. If the caller had not advertised `REJECT`, the reply failed and the request went on receiving. That peer could write into a pooled buffer, and so into another chunk after its verification. | A request that cannot be answered is aborted. | `TestReplyEndsTheBodyOfACallerThatLacksReject`, which showed the late writes, not a corrupt replica |
| `report --cut-off` and `--label` removed reads from the figures without a warning. | Each selection states how many reads it leaves out, and how many of those were unsuccessful. | `TestExclusionsAreStatedAndHideNoViolation` |

Seen in the code, not reproduced, and not fixed: `check` and repair take a relayed `PEERS` as proof that a replica is
missing, although a fetch no longer does. A false relay can cause a wrong count and a needless copy.

No exclusion hides a violation, because the checker reads every operation. Each can improve a figure:

| Exclusion | Bias |
|---|---|
| `--headroom F` | It ignores outcomes, but removes large files and slow links first. An unfinished download that remains counts as infinitely slow, so a percentile is exact up to F, and an upper bound above it. |
| Reads by a cut-off machine | A read that began before the cut is removed only if it lasted until then, which removes slow ones first. The declared outage also excuses timeouts, as it did before, so its times must be true. |
| Reads of files that a failed setup lacked | The late files may be the large ones, or those of slow holders. The report states the count, and the run fails. |

### Changed tests

| Change | Verdict |
|---|---|
| `TestStoreAndFetch`, `TestUsageErrors`, `TestSettingPrecedence`, `TestErrorsHaveTheirStatusAndAreNotCached` | Stricter: each asserts more. |
| `TestFileRoundTrip`, `TestPutResumesFromJournal`, `TestTreeRoundTrip` | As strict. The same assertions read `OnChunk`, since the list of chunks is gone. |
| The catch-up model, `TestFounderOfExistingNetworkCatchesUp`, `TestReadAheadIsReducedWithoutASlot` | Renames only. |
| `TestLeastRecentlyReadChunkIsEvicted`, `TestMissingDirectoryIsNeverTakenForAnEmptyOne` | As strict for the code that remains. They lost the assertions on `Cache.Remove` and `MustExist`, which only tests used. |
| `rpc/throttle_test.go` | Added and deleted with the throttle that it tested. |

## With partitions

A third model, which had written none of the code, wrote a check with 45 nodes in network namespaces, 8 writers and 16 readers.
It kills 10 of a key's 20 closest nodes, and then runs four partitions of 32 to 50 s that change their sides without healing. It
checks receipts, replicas on disk, every byte read, not-found answers, and that writes resume within 70 s.

| Code | Seed | Acknowledged puts | Right reads | False not-founds | Writes after the kill |
|---|---|---|---|---|---|
| 345d800, as a control | 1, 2 | 660, 578 | 5,439, 4,774 | 393, 234 | None in 70 s |
| ee72ff4 | 1, 2, 3 | 592, 642, 741 | 4,856, 4,988, 5,374 | 0, 0, 0 | After 29, 26 and 27 s |
| df39ecf | 4 | 1,090 | 6,761 | 0 | After 24 s |
| df39ecf, three more runs with debug logs | 4 | 680, 666, 800 | 5,349, 5,344, 5,470 | 0, 0, 0 | After 25, 24 and 26 s |
| df39ecf | 5, 6 | 715, 687 | 5,198, 5,551 | 0, 0 | After 26 and 27 s |
| df39ecf, 100 nodes split by ID prefix | 1 | 544 | 2,392 | 0 | No kill |

**The first run at df39ecf failed one condition**: a node did not report that it had caught up within 60 s of the heal. All reads and writes of
that run were right. It kept no logs. The five further runs on 45 nodes were meant to trace it, but all their nodes caught up within 16 s, and within 19 s
in 48 runs of the model. The cause is unknown. One candidate is a false verdict of the reachability test while the partition changed, which stands for up to 15 minutes.

Both runs of seed 1 also reported missing receipts, because the script assumed that a bundle lists chunks in file order. NAT, loss,
power loss, overload and message types are checked only by tests and the testbed. [catch-up.md](catch-up.md#witnesses) has the four
faults that its review found. It found no test weakened, but asked to restore one that a narrower test had replaced.

A fourth model reviewed the changes for crowds and overload, and found no test weakened.

| Fault | Outcome |
|---|---|
| After three unanswered probes, a fetch probed one peer at a time for good, and timed out with 19 of 20 peers cut off. | Fixed: the rule ends after a quarter of the timeout. |
| The backoff after Busy held a dial to an idle peer for 40 s. | Fixed: at most 5 s. |
| A rejecting holder is limited to one request only for one key at a time. | Not fixed. |
| With one live bootstrap peer in 30, a new reader's fetch times out 2 times in 16, as it did before. | [Fixed later](reachability.md). |
| A fetch with no confirmed holder bypasses the budget of relayed reads. | Not fixed. |

## With voters and soft provider records

A fifth model, which had written none of the code, wrote a new script, not in this repository. It runs the unmodified binary,
each node in its own network namespace behind one nftables router, with 3% loss, 10 to 30% of the nodes behind strict NAT, and
versions 1, 2 and 3. A sixth of the nodes have a quota of 6 MB. Four writers, eight readers, a publisher of a name, its resolver
and a reader of absent keys run throughout, at about 5 commands a second. Files have 100 bytes to 4.3 MB.

Receipts are verified with `b3sum` and another library's Ed25519, and compared with each signer's file. A read is *promised* if
each chunk had a signer that was intact and reachable from 10 s before the read to its end, or if at most 4 nodes were not.

Each run ends by healing the links, reading every file, and requiring 8 uploads and 16 not-founds. It then deletes every replica
and provider record, restarts all nodes and asks for every saved key. Only the key's mark can prevent a denial then.

| Network | Nodes | Faults | e0607f3 as a control |
|---|---|---|---|
| Spill | 70 | The 24 closest tables are full, and 4 signers are cut off | 22 false not-founds |
| Spill and drain | 66, and 20 join | The 21 spill targets drain first | 24 false not-founds |
| Partitions | 45 | Halves that 30% bridge for 35 s; then shifting and one-way cuts | 33 false not-founds |
| Lost tables | 30 | 6 nodes miss the writes, 8 lose records and marks, the rest are paused | 8 refused uploads, no denial |
| Old copies | 30 | Old copies of 3 directories run beside the originals for 35 s | 8 failed promised reads |
| Signers | 36 | 4 signers are killed, paused or cut off; old directories; 8 lost tables; all nodes are killed | No wrong answer |
| Mass loss | 64 | 20%, then 40% are killed; `network repair`, `check --repair`, drains | |
| Repairs | 40 | Interrupted repairs; 60% are killed, and return after a repair | |
| Rebuild | 36, and 12 join | 3 reachable nodes survive | |
| Turnover | 30 | 4 old disks after writes in a minority; 28 nodes are replaced by drains | |
| Drains | 40 | All 5 signers at once, killed midway, and in a partition | |
| Random | 32 | Kills, pauses, directed link cuts, empty disks, joins and drains | |
| Upgrade | 35 | Node by node from e0607f3, with 40% staying; a partition, a rollback, another upgrade | |
| Upgrade with spill | 56 | The same upgrade with spilled records; 4 signers are cut off; drains | |

The first spill networks passed on e0607f3 too, and so proved nothing. They needed more reachable nodes and distant bootstrap
peers. The denial after lost tables was never reproduced on e0607f3, so that network is weaker evidence than the others.

### Results

All 14 networks ran once at f9b70d2:

| Promise | Checked | Violations |
|---|---|---|
| 5 valid receipts, and the bytes on each signer's disk | 2,354 uploads, 12,350 receipts | 0 |
| A chunk is fetchable from one signer | 8,401 promised reads; 248 reads right after 4 holders failed | 0 |
| The right bytes, or an explicit error | 8,761 right reads; 76 timeouts, each with no signer available | 0 |
| No false not-found | Those reads, and 2,470 keys with only their mark left | 0 with this build; 4 by readers of e0607f3 |
| Absent keys are denied | 814 not-founds; 65 timeouts, none at the end of a run | 0 |
| Uploads continue after a loss of 20%, 40% and 60% | 35, 55 and 21 uploads | 0 |
| `network repair`, drains and `check --repair` succeed | 7, 79 and 16 | 0 |
| A name never resolves to an older edition | 406 resolutions; 18 timeouts | 0 |
| The quota holds | 1,745 samples | 0 |

Eight uploads were refused, all between the loss of all but 3 reachable nodes and the repair. In one run at 9aa2aec, background
repair brought all 11 files with 1 or 2 replicas back to 3 within 12 minutes of a 40% loss.

Not covered: latency, limited links, overload, power loss, files of 1 GB, expiry after 24 hours, and unadvertised message types.

| Finding | Outcome |
|---|---|
| 122c770 let 3 or 4 bootstrap peers found a network. A further network, written after reading that change, emptied 3 and cut them off with 2 new nodes. They founded again, and denied 8 of 8 saved files. | Reverted in 9667095, where all 8 time out. |
| In a partition, the remaining nodes of e0607f3 deny saved chunks to readers of e0607f3. | Documented. Readers have to upgrade. |
| The 40% loss killed all 5 signers of 12 of 112 files, where independent replicas would lose 1%. Seven always-on nodes had about half of the replicas, and 4 of them were killed. Files this small have no parity. | Open. No promise covers it, but few always-on nodes make losses correlated. |
| Copies of a directory behind NAT sign receipts until they are detected, for about 30 s. Those replicas are only in the copy. | Within the documented 45 s. |
| `status` still advised a repair 30 s after a heal, on up to 33 of 45 nodes. | Documented. |

### Changed tests

The model read the changes to the tests of e0607f3. Scenario goals are as strict or stricter. The tests of catch-up, spill flags,
bbolt, the disk cache and the old download scheduler were deleted with their mechanisms. These had become weaker:

| Test | Outcome |
|---|---|
| `TestRelayBudgetDelaysFetchesButCausesNoTimeout` no longer showed that the budget outlasts the timeout. | It asserts that now. Its bound of 18 requests, formerly 10, follows the new budget. |
| The scrub test deleted a file instead of corrupting it. | `TestScrubFindsAndRepairsAFlippedBit` was added. |
| `TestRestoredHoldersCorrectTheirRecords` had gained a delay of 5 s. | Removed. |
| Failed audits, merge order, shared commits, the kind of a signature and the traffic of a new table had lost their tests. | Each has a test again. |
| The small `absent-key` run got more always-on nodes. | The old population remains as a second case, in which absent keys may time out. |
| The interrupted `put` reads a named pipe instead of standard input. | Open: no test of the command interrupts a stalled standard input. |
| The testbed times a `STORE` from its last byte instead of its first. | Accepted. It is looser only while the caller is still sending. |

## With fewer founders, quorums for names and moving replicas

A sixth model, which had written none of the code, read the changes since ebd93f6 to voters, names, saving, handoffs and parity, and wrote
a new script. It follows the previous method: namespaces, 3% loss, up to 30% strict NAT, versions 1 to 3, and a last step with only marks left.
Its ten networks have 16 to 34 nodes. They cover failed signers, shifting partitions, voters that missed editions, founders with lost disks,
drains during faults, a shard that replaces all its voters, parity and overwrites, and three upgrades. Four clients publish the same names.

| Finding at 5ee8199 | Fix |
|---|---|
| The only founder was restored from a copy made before its first start, started with `--recreate`, and cut off with 5 new nodes. It founded again: 37 false not-founds. | 1d94b98 marks the key as used despite that flag. |
| Two groups upgraded while they reached only a bootstrap peer of e0607f3. Each founded a list: 33 stale, reused or denied editions in 60 s. `TestDerivedMarksUnderRandomFaults` had excluded this case as an assumption. | Since 787b694 such lists serve no names, and the exclusion is gone. |
| A node that was killed during a drain never caught up. Leaders no longer forgot who had declined a seat, which the simulator hid by clearing that set itself. | 3634af4. |

All ten networks then ran with two seeds at 3e52eda, with 479 faults:

| Promise | Checked | Violations |
|---|---|---|
| 5 valid receipts, and the bytes on each signer's disk | 2,294 uploads, 12,090 receipts. 55 more uploads failed explicitly | 0 |
| A chunk is fetchable from one signer | 2,638 promised reads, and 136 right after 4 signers failed | 0 |
| The right bytes, or a timeout; no false not-found | 5,313 other right reads; 2,107 keys with only their mark left; 222 timeouts of 5 or 6 s in networks with mass faults, and 20 after all 5 signers had lost their disks | 0 |
| A name resolves to its latest edition, or times out | 740 editions, 1,909 resolutions, 172 timeouts | 0 |
| Absent keys are denied after a heal | 182 not-founds | 0 |
| A chunk never has under 5 replicas while they move | 143 moves, 35,721 samples | 0 |
| Parity replaces a deleted or corrupt chunk | 48 downloads, streams and ranges | 0 |
| Concurrent or killed `get --overwrite` leaves one whole tree | 24 rounds | 0 |
| A takedown blocks reads, also after 4 nodes missed it | 16 reads | 0 |
| Directories of e0607f3 and ebd93f6 open whole, and e0607f3 starts again | 128 restarts with another build | 0 |

Small, short runs never write marks to only 7 voters, nor reach the hourly rebalancing. A build that forces both passed three of the networks,
with 25 replicas leaving slow or full holders. As a control, a build that denies with 3 voters and hands off to 4 signers had 74, 108 and 1,543 violations in them.
The random simulator has no first runs; with them added, and only the bootstrap peers as founders, 500 seeds passed.

**One run at 98b71ae failed in four networks**, at a load of up to 235 on 32 cores. Every answer was right. Four restarted nodes took 100 to 120 s to
catch up, against a limit of 75 s after the heal, and drains moved nothing. The throttle is the likely cause: with a run queue fixed at 20, nodes did not catch
up for minutes. The other two failures were the script's. It counted records before their import had ended, and it waited for the last node of e0607f3 to catch up,
which that node did not do among upgraded peers.

After the last fixes, the same ten networks passed at 754dd91 with a third seed, and so did `TestUpgradeUnderLoad`.

Not covered: latency, power loss, overload, files above 21 MB, quotas, revocations, the gateway, and unadvertised message types.

### Changed tests

No test file was deleted. Apart from renames and additions:

| Test | Verdict |
|---|---|
| `TestComputeWeight` was deleted, and `TestRequestsStateTheRemainingBytes` gained a tolerance of 20 MB | Weaker. d67de4a adds exact tests of both. |
| The links of `download`, `density`, `TestRunningAnArchive`, `TestJoinersTakeOverReplicasFromFullNodesOnly` | Stricter. |
| `growth_and_drain` compares tiers after 64 s, not ranks after 2 hours | As strict for the new rule. |
| Late chunks in ranges, groups of 14 members, the fastest relay, the hedge time, 5 probes in place of 4, 5% more affordable copies | They follow deliberate changes, with bounds as tight. |
| The truncated archive omits parity; damage is read with `IsDamaged` | As strict. |
| The testbed's checker allows a failed operation of the catalog | Only new operations. A wrong CID or a not-found is still a violation. |
| `report --cut-off` counts a cut-off client's timeouts and refusals as interruptions | It improves the figures of uploads, and hides no wrong answer. |
| `drill` measures until 190 s, not 225 s, and waits 130 s for downloads, not 5 s | The 35 s after the machines return are checked, but are in no figure. |
