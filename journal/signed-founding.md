# Signed founding

Fixes K12, F155 and F400.

## Problem

Five nodes with `--founder`, no list and a majority of the bootstrap peers created the first lists. Restored or replaced machines have
exactly that state, so they founded the network again, and denied saved files. The upgrade from e0607f3 and an unconfirmed repair
without a list made the same inference.

## Options

| Option | Why not |
|---|---|
| A root signature in the network file, naming the founders' keys | It is replayed by restoring those keys, which is the history of K12 |
| A new key or format in the network file | a5fea08 refuses the file |
| `network found`, which signs a running node's nonce with the root key | Safe, but the documented steps stop working, and the root key has to come back online |
| A token in `/dev/shm` | `lumen id` and `lumen node` in two containers do not share it |
| A token on the disk alone | A backup from before the first start has it |
| **A one-time founding key that names one founder, and a token bound to the boot and the key file** | Chosen |

The statement stops new machines: `add-peer` signs only once, and deletes the key. The token stops restored ones: a copy has another
inode and change time, a disk image another boot ID, and taking the token changes the key file's change time, for a restoration that
skips unchanged files. One author also removes concurrent foundings, the stagger and the epochs 2 and 3.

The statement is a TOML comment. A tool that drops it causes no founding, which is the safe direction. Programs that create the network
themselves (`devnet`, `lumen-lab`, `CreateNetwork`) pass a permit in memory.

Everything else takes `network repair --yes`, which could already create a first list. A separate command would have added a message
for the same act. It is signed by a publisher and not by the root key, like every repair.

## Repairs

Three rounds of samples (routing tables, holders, remembered peers, address families) tried to show that an unconfirmed repair had
reached the whole network, and F155 survived each. A repair whose marks come from inventories now always needs the confirmation, which
deleted 211 lines and their tests. So that an interrupted repair with all marks can be repeated without one, its list records that (bit 51).

## Costs

- A founder that is rebooted, crashes or has its key copied before the founding, or that does not run on Linux, needs the repair.
- After an upgrade straight from e0607f3, uploads wait for the repair. Reads do not.
- Not covered: a snapshot of the founder's memory, or a rollback of its mounted file system that also loses `/dev/shm`.

## Checks

The simulator no longer limits the number of founders without a list. The mutations `founding_once`, `bootstrap_majority`, `repair_confirmed`
and `repair_outdated` each give a false not-found. The second survived at first: the founder needs the bootstrap majority only because a
repair may have founded the network without it, and no script had that.
