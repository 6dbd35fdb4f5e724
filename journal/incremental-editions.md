# Extending a tree without a copy of it

## Problem

Adding ten files of 2 kB to a tree of 200,000 needed the whole tree on the publisher's disk, and took about 200 MB of the nodes' disks. Each added file
changes a pack of 3 MB, and with it the parity group of 60 chunks that the pack is in. The goal was 20 MB of disks and of downloads, with every file's
margin kept, also after 1,000 such editions and in one flat directory. The manifest format had to stay, so that a5fea08 reads the result.

## Design

A small chunk has 7 replicas, so 20 MB allow 2.8 MB of distinct bytes. That decides most of the choices.

| Question | Choice | Rejected, by estimate |
|---|---|---|
| Where do added files go? | Into new packs | Rewriting their neighbors' packs keeps the CID of a whole upload, but one pack takes 15 MB |
| Which pages are written? | Only those on the paths to the changes. One over 96 KiB is split, because each parity chunk has the size of the largest | A separate page of changes needs a new format, and a second lookup for each read |
| How is the old parity found? | The new root's list has the base's groups, and refers to its list pages | A link to the base's list is a chain of 1,000 lookups, which a5fea08 would not follow |
| How much parity do new pages get? | As much as the base's best group: a file's margin is that of its weakest chunk, and that includes its page | 2 chunks would lower the margin of 2,000 old files a page from 6 to 2 |
| One new group or two? | Content and pages apart. `check` skips a group whose pages have all been replaced | In one group, the pack keeps 10 replaced pages in every check |
| Who watches inherited groups? | The holders of the list that added them. Later lists probe one a pass | With every list probing all groups, 1,000 editions cause millions of probes a pass |
| What if the lists cannot be saved? | The update fails | A note, as for `put`, would leave this edition and all later ones without the old parity |
| Receipts | A bundle of the new chunks, with the replaced pages as proof that the others are the base's | A whole bundle needs the base's, which another machine may have, and takes 10 MB an edition |

**Compare-and-swap.** A reservation alone is not enough: A reserves 5 and stalls, B reserves 6 and extends 4, and A's acknowledged entry is hidden. So a writer reads
its base after its reservation, and the highest number after its write. One of the two then sees the other, and A applies its changes again. Without the last read,
`TestConcurrentUpdatesLoseNoFile` loses a file. The voters needed no change.

**Plain publications (F810).** At first an update only waited 2 s for the reservation of a plain `put --name`. One that stalled for longer was acknowledged
and yet hidden, by an update of the edition before it. No wait can prevent that, so the publication has to find out after its write.

| Option | Outcome |
|---|---|
| Repeat the publication whenever a higher number exists | Rejected: concurrent plain publications would replace each other again and again |
| Name the base in the entry, or let voters refuse a late entry | Rejected: running voters of a5fea08 can do neither |
| An update that skips numbers first raises a fence, which is a reservation of a derived name | Chosen. The publication reads the fence only if the name has a higher number, and repeats itself only if the fence covers its own |

The added read overlaps the save of the entry's chunk. In `TestMeasureCatalog` (100 ms, 3% loss, one run each), the median publication took 939 ms instead of 883, and a second edition 902 instead of 844.
It also put concurrent plain publications out of phase, and `TestConcurrentWritersGetDistinctEditions` then used up its 16 reservations in 7 of 24 runs, against none before.
So a publication now backs off for a random time from its second conflict on.

A publisher that runs a5fea08 reads no fence.
`TestHistoriesWithStallsAndCrashesAreSerial` stalls and crashes three writers at each request, and requires a serial order for the final edition.

**Exactly once (F850, F851).** A writer that found a higher number looked for its changes in the latest edition. That is wrong if the next update has replaced the same path:
it wrote again, and the roles swapped. An independent checker (a model) saw two commands add 70 editions in 150 s, and 23 replaced versions return in about 150 publications.
The serial test had missed it, because its updates commute.

| Option | Outcome |
|---|---|
| Read the highest number sooner, and back off | Not enough: a stall after the write still repeats the update |
| Updates read the fence too | Kept as the first check, but not enough: any later update that skips a number raises it |
| **An update's entry names its base, and a fenced writer follows the bases from the latest edition** | Chosen. It applies its changes again only if that chain skips its entry. The field is optional, and no release stores format 2. A fenced plain publication takes the same path |
| Read the highest number once more between saving the pages and writing the entry | Added, for one round trip. A writer that was preempted meanwhile writes no entry that readers would see vanish |
| Voters refuse an entry below a reservation | Not built. It would remove the rest of F851, but a read's write-back of a partly stored entry would then need a ballot of its own |

If a reservation above the chain stays pending, the writer repeats the latest edition above it, since that reservation's entry could still hide the chain.
In `TestConflictingUpdatesTakeEffectOnce`, three writers had added 192 editions and two had failed; they now add 3. On 20 real nodes, 2 or 3 commands for one path added one edition each in all 8 rounds.

**Names that collide.** Comparing a new name with a flat directory of a million would download 35 MB. The search instead tries the spellings of one character after
another, and follows only prefixes that the directory has.

**Repeating a removal.** A missing path must be an error, or a typing mistake leaves a file published; and it must not be one, or a removal that timed out cannot be
repeated. So the last 32 editions are searched for it.

## What failed

- **Downloads fetched each run of a pack by itself.** With files of two packs alternating, 200 files took 201 fetches. The writer now keeps a pending task for each pack.
- **Checks grew with the editions,** since each pack of 20 kB had 6 parity chunks and metadata. Every 60 groups, an update now reads those packs and gives them one group.
- **Eight concurrent writers took 18 s** (on a loaded machine). Those that reserve the same number can all be denied it, and then all waited for that reservation, for twice as long each time.
  With a random step after the first conflict, and a longer wait only after a granted reservation, they took 0.7 s (on idle cores, with a smaller base).
- A builder that gave every group the base's margin also saved a group without members, which made the whole list invalid.

## Figures

Each update adds ten files of 2 kB at random positions of one directory of 200,000. In virtual time, on 8 nodes with links of 100 Mbit/s and 40 ms, with a new client
for each operation (`go test ./internal/update -run Measure -v -files 200000 -editions 100`, one run each):

| After update | Its time | Its disk use | Served for it | One file | Listing | `get` | `check` | Chunks of parity |
|---|---|---|---|---|---|---|---|---|
| None | | | | 0.46 s | 1.02 s | 34.4 s | 4.0 s | 33 |
| 1 | 2.8 s | 10.1 MB | 0.8 MB | 0.37 s | 0.92 s | 34.3 s | 4.3 s | 57 |
| 10 | 2.8 s | 9.4 MB | 0.8 MB | 0.37 s | 0.95 s | 34.5 s | 6.6 s | 268 |
| 100 | 2.7 s | 8.6 MB | 0.7 MB | 0.29 s | 0.97 s | 34.7 s | 13.1 s | 774 |
| 100, without pending packs and merged groups | 2.7 s | 8.5 MB | 0.6 MB | 0.29 s | 0.91 s | 37.8 s | 18.7 s | 1,369 |

The lowest margin stayed at the base's 2. Pending packs affect only `get`, and merged groups only `check`.

1,000 updates ran through the Go API on a `devnet` of 8 processes on 10 cores, in 0.2 to 0.25 s each at the end. The next one saved 1.08 MB, which is 7.6 MB with 7 replicas.
The lowest margin stayed at that base's 6. `get` took 2.63 and 2.90 s for 210,010 files, against 2.34 and 2.42 s for the first edition's 200,000, which is
7% and 14% more for each file. `check` took 4.2 s against 2.7 s, for 2,401 chunks against 270.

On the same machine, three times each:

| Ten files onto | Command line | Go API, with an open client |
|---|---|---|
| 10 files | 0.10 to 0.13 s | 0.06 to 0.07 s |
| 1 million files of 100 bytes, in one directory | 0.52 to 0.64 s | 0.24 to 0.30 s |

Removing that directory took 0.14 s, since pages that are removed whole are not loaded. A base that a5fea08 had written kept its margin, and a5fea08 downloaded and checked an updated tree.
It downloaded the tree of 1,000 updates too, in 11.4 s.

## Limits

- Packs are never merged, so a whole download makes a request for each update. A whole `put` starts afresh.
- Pages are split, but not joined after removals.
- A tree that grows past 4 MiB by updates has no parity for its first files until `check --repair` adds it.
