// Package voter decides not-found, and stores the catalog's statements. Each saved key leaves a mark on the
// voters of its shard: a write needs 5 of them, and a denial needs all but 4. docs/not-found.md and
// docs/formats.md have the model, the assumptions and the formats.
//
// The protocol does no I/O and is deterministic: it runs as coroutines of one machine, which takes
// events and the time. Service connects a machine to the network and the disk.
//
// # Rules
//
// A list has an epoch, which only a repair raises, a generation, and seats, whose state only advances. A voter
// is open once it has joined, and merged once it has caught up since its start. It is intact if its
// checkpoint shows that it has exactly the state of a process that was merged.
//
//  1. Merge lists. A higher epoch wins, and so does a generation that is higher by 2. Otherwise take the union.
//  2. Round. Count only answers with the caller's list. If the list changes, start again.
//  3. Write. 5 open voters, or all, sync it. A second round checks that the same processes answer.
//  4. Deny. The list is complete, all but 4 voters and at least 5 are merged and deny, and a lookup found no receipt.
//  5. Start. Accept marks at once. Deny nothing before copying from all but 4 merged or intact voters, or from all.
//     Count in no majority before copying from half of the voters, not counting 4 that have restarted.
//  6. Join. Write the list, and then open.
//  7. Leave. Copy everything to 5 other open voters, and then close the seat.
//  8. Compact. Copy everything from and to all active voters, and all but 4 expired ones. Then remove the
//     closed seats, and increment the generation.
//  9. Retire. Announce it, and copy everything from and to a majority that counts the voter as down. A
//     reinstated voter starts as in rule 5.
//  10. Repair. Reserve the new epoch first, so that no list of an overlapping repair opens.
//
// A node that has missed certificates accepts a list that 5 of its voters report or, if those are gone, 5 random
// peers in a row. A client's first list needs two sources in different subnets, or firstListTimeout without a second
// one.
//
// # Statements
//
// A reservation is granted if no voter of the quorum has another statement with that edition or a higher one. A
// listing reads one log of a quorum, and from the others only what follows the prefixes that it has. Its cursor is a
// set of prefixes, so it stays valid when voters are replaced; it repeats 4% to 24% of the entries at 50 writes a
// second in one shard. With 5 to 8 voters a read can have too few to write an entry back, so a completed write adds a
// commit statement, and with under 5 voters up, an entry without one times out. A voter refuses new statements of a
// revoked key, but copies those that another voter has accepted. Resolving a name costs each voter about 500 bytes of
// uplink, and a listing 5% more than its entries.
//
// # Files
//
// voters.log (journal.go) is read up to its first damaged record, which has the effect of an old disk.
// statements-X.log (statement_file.go) has the log of shard X, and is synced before voters.log. That file and the
// checkpoint name a prefix that the log must have; without it, the voter counts in no quorum until it has copied the
// statements again. A voter that finds damage after its start discards the log.
//
// # Tests
//
// The mutation tests remove each rule, and expect a failure. -first-seed N repeats a run.
//
//	go test ./internal/voter -run RandomFaults -v -timeout 0 -seeds 10000
//	go test ./internal/voter -run Mutations -v -timeout 0 -mutation-seeds 5000
//	go test ./internal/voter -run Measure -v -timeout 0 -viral-rate 5000 -listed-entries 5000000
//	go test ./internal/voter -run '^$' -bench OfOneShard
//	go test ./cmd/lumen -run LossOfHalf -mass-loss-nodes 200
package voter
