// Package store keeps a node's replicas: crash-safe, verified on every read, and within a hard
// quota. docs/storage.md describes the data directory and the failure handling.
//
// The index takes about 41 bytes of memory for each chunk. A failed sync is never retried, because the kernel may
// have discarded the data: every file that it covered counts as damaged until it is rewritten. A damaged marker is
// written again. The store does without mmap, directory sync or a reported disk size. It divides a large directory of
// an earlier release into parts in the background, which needs no free space and is safe against a power loss.
//
// The quota counts a chunk as its file size, rounded up to 4 KiB, plus 256 bytes, and a provider record as 512 bytes.
// Records get at least 512 KiB, and small files 256 KiB. For a day after a mass loss, the repair of a fourth or fifth
// replica may fill only what an upload may.
//
// # Files of the data directory
//
// docs/storage.md has the others. Unknown names are ignored.
//
//	chunks/KEY-SIZE.retired     a replica that is being handed off or is set aside
//	chunks/KEY-SIZE.damaged     empty; marks a damaged replica
//	chunks/KEY-SIZE.replicas-N  empty; the chunk needs N replicas
//	chunks/*.tmp                a write in progress, which the next start deletes
//	chunks/parts/N.list         a saved listing (chunkfile/listing.go); deleting it only slows a start
//	store.count                 a lower bound of the number of replicas (8), its epoch (8), CRC-32 (4)
//	store.epoch                 the epoch (8), which rises at each start and orders receipts, CRC-32 (4)
//	store.lock, store.drained   locked while a node runs; present while it is drained
//	network-id.bin              format 1 (1), the network's ID (32), CRC-32 (4)
//	revocation-set.bin          a set of revocation lists; the first release's revocations.bin is only read
//	traffic.json                format 1, lifetime, 48 hours and 62 days
//	profile.json                version 1, uplink_rate, online_seconds, offline_seconds, always_on, updated_at
//	peers.bin                   format 1 (1), and a list of contacts
//	repair-timers.bin           repair/state.go
//	coholders.bin               repair/coholders_file.go
//	key-unused, founding-token  written by lumen id, and kept until the first start and the founding
package store
