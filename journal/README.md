# Journal

Each file records one design decision: the problem, the options that were tried, with their numbers, and what failed. An entry describes the code of
its time; [docs/](../docs/) describes the present. [bugs/](bugs/) has a record of each bug, by its ID.

## Reading

- [kademlia](kademlia.md): what deployed Kademlia networks taught about the slowest lookups.
- [download-scheduler](download-scheduler.md): the first scheduler of ranges across holders.
- [reader-model](reader-model.md): one model of supply and of the downlink, in place of a flag for each symptom.
- [read-order](read-order.md): holders serve the shortest download first, with a rotation for the rest.
- [read-tail](read-tail.md): where the slowest downloads lost their time.
- [finishing-together](finishing-together.md): dividing ranges by their predicted finishing time, and ready queues for thousands of streams.
- [popular-chunks-and-stragglers](popular-chunks-and-stragglers.md): when a chunk is hot or late, a relay beside crashed holders, and a crowd that a holder admitted too early.
- [read-timeouts](read-timeouts.md): timeouts while a holder was up.
- [dial-budget](dial-budget.md): how many new peers a reader behind NAT may dial.
- [tcp-fallback](tcp-fallback.md): reading and writing where UDP is blocked.
- [first-block](first-block.md): the round trips before a download reaches its holders.
- [repair-packets](repair-packets.md): erasure coding at the end of a download, in place of a retransmission round.
- [link-estimates](link-estimates.md): three wrong estimates that made long runs slower.
- [send-ratio](send-ratio.md): staying under 1.5 bytes sent per byte delivered, on any link.
- [ramp-up](ramp-up.md): how a new reader learns its link, and what a policer may drop meanwhile.
- [gigabit-tail](gigabit-tail.md): packet pairs, an early parity list, and twenty options for the slowest gigabit downloads.
- [link-trials](link-trials.md): telling slow or lossy holders from a slow downlink.
- [client-memory](client-memory.md): one memory budget, and a cache of blocks.
- [read-ahead](read-ahead.md): read-ahead by each reader's rate, and turns when memory is short.
- [gateway-load](gateway-load.md): admitting thousands of clients by memory and bandwidth.
- [gateway-disk-cache](gateway-disk-cache.md): a cache on disk that trusts nothing in it.
- [sync](sync.md): mirroring in place, and deciding that a file is unchanged.
- [browser-client](browser-client.md): the Go client in a page: its size, and saving and playing verified bytes.

## Popular content and overload

- [hot-keys](hot-keys.md): the first design for many requests to one key.
- [hot-copies](hot-copies.md): one rule for how many copies a hot chunk gets.
- [hot-roots](hot-roots.md): serving a hot root without its neighborhood.
- [full-holders](full-holders.md): holders that are stalled, full or flooded, and why a crowd waits.
- [cpu-overload](cpu-overload.md): what a process does when it is short of CPU.
- [retry-storms](retry-storms.md): keeping retries from sustaining an overload.

## Writing and placement

- [placement](placement.md): which nodes hold a chunk.
- [placement-by-capacity](placement-by-capacity.md): choosing fast holders by their measured uplinks.
- [unequal-disks](unequal-disks.md): placing by capacity, what fast disks hold, and the repair reserve.
- [upload-pipeline](upload-pipeline.md): filling the uploader's uplink.
- [upload-slots](upload-slots.md): keeping slow writers from blocking a holder.
- [provider-records](provider-records.md): provider records as soft state.
- [provider-table-quota](provider-table-quota.md): keeping the provider table inside the quota.

## Storage and repair

- [store-format](store-format.md): how replicas are kept on disk.
- [large-nodes](large-nodes.md): parts with saved listings, packed indexes and incremental upkeep, for 5 million chunks.
- [damaged-replicas](damaged-replicas.md): keeping a damaged replica, and rewriting it.
- [parity](parity.md): parity across the chunks of a file.
- [repair-policy](repair-policy.md): when to replace an absent holder.
- [repair-by-risk](repair-by-risk.md): mass losses, the repair reserve, and replica and parity counts.
- [outdated-peers](outdated-peers.md): one check for programs of the first two releases, and format 2 of the data directory.
- [takedown-capacity](takedown-capacity.md): takedowns and revocations a hundred times larger, and their confirmation in a partition.
- [co-holder-watch](co-holder-watch.md): holders notice each other's lost replicas, wherever the keys lie.
- [repair-speed](repair-speed.md): the speed of repair, and what it costs readers.
- [repair-without-tables](repair-without-tables.md): repair that depends on no provider table.
- [rebuild](rebuild.md): rebuilding lost chunks from parity without an operator.
- [losses](losses.md): telling lost content from offline content, and reporting it.
- [check-on-hung-holder](check-on-hung-holder.md): how long `check` waits for a hung disk.

## Not-found and names

- [catch-up](catch-up.md): the first design of not-found, which voters replaced.
- [voters](voters.md): marks and voter lists.
- [signed-founding](signed-founding.md): the root key names the node that founds a network.
- [certified-lists](certified-lists.md): which signatures a new list of voters needs.
- [voter-seats](voter-seats.md): spreading seats over failure domains.
- [voter-majorities](voter-majorities.md): majorities that retire lost voters.
- [relayed-votes](relayed-votes.md): asking a voter that the caller cannot dial.
- [lost-quorum-reports](lost-quorum-reports.md): how nodes report a lost quorum.
- [voter-limits](voter-limits.md): the timeouts and denials that remain, and why.
- [leave-before-merge](leave-before-merge.md): a voter with an old disk that left before it had merged.
- [repair-inventory](repair-inventory.md): missing and false marks in `network repair`.
- [repair-omits-first-release-records](repair-omits-first-release-records.md): old records that `network repair` left out.
- [publisher-quotas](publisher-quotas.md): what a quota counts, and who enforces it.
- [catalog](catalog.md): why the voters store the entries, and how they are imported and rebuilt.
- [search](search.md): the choice of SQLite FTS5, ranking by row ID, and the plan for queries of several words.
- [incremental-editions](incremental-editions.md): extending a published tree without a copy of it.
- [statements](statements.md): logs of signed statements on the voters, cursors, and reads that never go back.
- [slow-listing](slow-listing.md): why a listing overloaded a slow downlink.
- [mark-capacity](mark-capacity.md): marks for 2 billion keys.

## Authority

- [revocation-merge](revocation-merge.md): merging revocation lists, and repairing a revoked publisher's chunks.
- [local-node-revocations](local-node-revocations.md): applying a command's revocations through a local node.
- [takedown](takedown.md): takedowns are gossiped, and readers enforce them too.
- [unsigned-claims](unsigned-claims.md): what any peer can say without proof.

## Transport and membership

- [transport-choice](transport-choice.md): why Lumen does not use QUIC.
- [transport-acknowledgements](transport-acknowledgements.md): ACK ranges, and the collapse at 3% loss.
- [transport-congestion-control](transport-congestion-control.md): one estimate of the uplink, and no slow start.
- [uplink-estimate](uplink-estimate.md): one owner for that estimate.
- [reordering](reordering.md): reordered packets that counted as lost.
- [reachability](reachability.md): a route for every caller, behind real NATs.
- [carriers](carriers.md): accepting WebRTC and TCP in the node, in few round trips and with little CPU.
- [large-networks](large-networks.md): the routing table, provider tables and `network repair` at 100,000 nodes.
- [membership](membership.md): noticing neighbors' joins and departures, and healing partitions.

## Formats and interfaces

- [hash-choice](hash-choice.md): BLAKE3, and verifying each block by itself.
- [directory-format](directory-format.md): one B-tree for a whole directory tree.
- [command-line](command-line.md): the commands, and local transfers.
- [publishing-and-replacing](publishing-and-replacing.md): what `put` publishes, and what `get` replaces.
- [put-and-get-speed](put-and-get-speed.md): what the safety checks cost those two commands.
- [gateway](gateway.md): verified, ordered bytes over HTTP.
- [name-ranges](name-ranges.md): one rule that keeps clients from joining two editions.
- [package-splits](package-splits.md): splitting `files`, the root package, `Node` and `repair.Service`.

## The cost of a node

- [idle-cost](idle-cost.md): the memory and traffic of an idle node.
- [density](density.md): the same with voters and soft records.
- [cpu-per-packet](cpu-per-packet.md): CPU time per packet.
- [several-cores](several-cores.md): one process on several cores, and the limit at 4.5 Gbit/s.
- [mass-join](mass-join.md): costs that grow with the network.
- [traffic-budget](traffic-budget.md): a monthly budget, and a survey of the network.

## Testing

- [testbed-design](testbed-design.md): scenarios, traces and the checker.
- [emulator](emulator.md): emulating links and disks without root.
- [virtual-time](virtual-time.md): large scenarios on a small machine.
- [independent-check](independent-check.md): a check of the promises that shares no code with the testbed.
- [promise-check](promise-check.md): that check again through every interface, with updates, the browser, TCP and a full network.
- [reproduction-scripts](reproduction-scripts.md): the scripts of earlier faults run again, and drains beside the newer features.
- [flaky-tests](flaky-tests.md): tests that failed on a loaded machine.
- [upgrade-under-load](upgrade-under-load.md): a rolling upgrade behind kernel NAT.
- [platforms](platforms.md): what was checked on ARM, Windows and systemd.
- [known-limits](known-limits.md): recorded limits that break no promise.

## Measurements

- [baseline](baseline.md): the untuned version, and its rooflines.
- [first-release-benchmarks](first-release-benchmarks.md): each goal beside the first release's figure.
- [earlier-benchmarks](earlier-benchmarks.md): figures of later commits, which the manual replaced or did not repeat.
- [libp2p](libp2p.md): a comparison with a tuned go-libp2p.
- [harder-workloads](harder-workloads.md): the heavy scenarios on real processes.
- [where-the-time-goes](where-the-time-goes.md): what a download waits for, and the question for a run at full size.
- [many-machines](many-machines.md): runs on many machines, with real power cuts.
- [full-scale](full-scale.md): 20,000 nodes.
- [target-drill](target-drill.md): 25,000 nodes with fast readers, power losses and cuts.
- [soak](soak.md): one hour on disks that fill up.
