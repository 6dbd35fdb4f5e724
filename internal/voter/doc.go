// Package voter decides not-found, and stores the catalog's statements. Each saved key leaves a mark on the
// voters of its shard: a write needs 5 of them, and a denial needs all but 4. docs/not-found.md and
// docs/statements.md have the model, the assumptions and the formats.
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
package voter
