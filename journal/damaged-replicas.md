# Damaged replicas and failing disks

**Problem.** A node deleted a replica after two failed reads. One flipped bit in a different block of each of 5
replicas lost the chunk. Errors outside a short list (EBADMSG, EUCLEAN) had the opposite effect: the replica counted as healthy.

| Option | Outcome |
|---|---|
| Delete, and let repair copy | Loses blocks that exist nowhere else |
| Withdraw the records and keep the file | With all 5 damaged, nobody can find the blocks |
| Rename the file | Fails on a read-only disk, and hides the blocks after a rollback |
| **Keep file and records, add an empty marker, mend in place** | Chosen |

Because nothing is deleted, the error list could be inverted: everything but a lack of descriptors or memory is damage.
A failed `fsync` uses the same state, since only a rewrite makes such a file durable.

What each part covers, in `TestChunkWithDamageInEveryReplicaIsReadAndRewritten`:

| Part | Damage in all 5 replicas that it survives |
|---|---|
| Ranges that end before a bad block | A different block in each |
| Choosing between stored and recomputed block hashes, up to 8 disputed | A block and the hash list |
| One-byte correction from the trailer's CRC | The same bit of the authorization |

**Open handles.** A `stat` on every read would allocate on the read path. A maximum handle age leaves a window.
The handle is revalidated where a download or a proof begins: at the block hashes, or at a chunk of one block.

**Hung disks.** A probe alone sees the page cache. So every operation is counted by the 10 s interval in which it
began, and one that is pending three intervals later marks the disk as hung.

**Remounts.** Reopening each file would need that logic in the store, the provider table, the voter log and the control
socket, and the disk may return with older contents. The command restarts the node instead.

**Wrong guess.** A second control socket in the state directory or in /tmp seemed enough for a read-only disk. The first
depends on a flag that `status` lacks, and systemd's `PrivateTmp` hides the second. Linux's abstract sockets need neither.
