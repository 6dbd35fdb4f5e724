# One check for outdated peers

## Problem

Programs of e0607f3 and f5e6ecf follow other rules for receipts, provider records, votes, revocations and takedowns. Each package had
its own cases for them, about 830 lines, and 17 of the 77 known issues needed one of them. Several gave wrong answers or lost data: a
first-release holder deletes a replica when a read meets damage (F259), and signs a handoff whatever its denylist says (F315).

## Options

| Option | Result |
|---|---|
| Keep the cases | Each fix added one, and F320 was caused by the fix of K9 |
| Delete them, with no check | Timeouts become wrong answers: a table without a catalog counts as complete, and an unread replica as verified |
| Refuse the handshake | The simplest, but it hides every chunk whose remaining holders are outdated |
| A flag in each contact, which each quorum tests | Contacts are unsigned hints, a5fea08 drops the flag when it passes them on, and every new quorum has to remember the test |
| Narrow the peer's advertised types | The error would be `ErrUnadvertised`, which the old cases took for an answer. It also cannot see the inner type of `RELAY` |
| **Refuse the request itself, in `rpc`** | Chosen |

A peer whose record lacks type 27 is outdated. In both directions, only the requests that find, reach and read pass. An outgoing request is
checked after the handshake and before it is sent, so an outdated node never stores the chunk, and no caller can count an answer that it never gets.
The error is not a rejection, so code without a case for it treats the peer as unresponsive, which is safe.

Two answers do pass, and needed a rule. A pong's digests are cleared, and a handshake with an outdated peer is no evidence that there are
no takedowns (K45). A new client therefore cannot read in a network of outdated nodes alone: that is the price of never reading around a takedown.

With no upload that can lack a mark, the voters' denial no longer waits for unreachable tables (F320). It still waits for slow and busy ones,
so a chunk that outdated nodes saved among themselves stays readable while they run. K8, K9, F77, F270 and K74 are dropped as unsupported.

**What it cannot see.** A relay of a5fea08 passes requests between a current program and an outdated one behind NAT. `check` still calls such a replica unverified.

## The data directory

Every release refuses a store marker with a later `format`, so the marker is now format 2, and covers the whole directory.

- A new file that old builds do not know would stop none of them.
- a5fea08 restores a marker that differs from its copy only in the format. The ID therefore changes too, by a fixed function, so that a crash
  between the two writes leaves markers that still agree.
- Upgrading inside `Open` and failing on an error would keep a node with a full disk from serving. Ignoring the error would let it write new formats
  later. So the first write of any file upgrades the markers, and until that succeeds the disk counts as read-only.

## Checks

`.ci/upgrade` runs real builds of all three commits. With 5 current and 5 outdated nodes, each side reads the other's file, an upload puts nothing on an
outdated node, an upload with 4 current nodes is refused, an outdated `put` stores nothing on current nodes, and each old build exits 1 on an upgraded
directory without changing a byte. The upgrade of 15 nodes from a5fea08 records every command of 2 old and 2 new clients, and checks each name and listing against the acknowledged publications.
