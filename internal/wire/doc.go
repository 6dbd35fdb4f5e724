// Package wire defines the protocol's messages and the version that introduced each type.
// docs/protocol.md specifies the encodings that they share.
//
// The cbor tags are the keys of each header. Bit sets are big-endian integers. A peer record is forwarded byte for
// byte, and its sequence starts at the Unix time. Release a5fea08 forwards a record's carriers, but clears them in a
// contact's flags.
//
// Without [Get.RemainingBytes], a request has the priority of 64 MiB, or of 16 KiB for a chunk of up to 32 KiB.
// [Get.MaxRate] counts IP bytes, and lasts 30 s or until the next Get. [Peers.Predicted] has up to 4 nodes, for a
// chunk of at least 256 KiB. [LoadReport.FlowCount] averages the other waiting sessions over 1 s; a relay adds its
// own, and states the lower uplink rate. The IDs of revocation lists are the first 8 bytes of their hashes, and each
// tag of [SyncTable.Known] is the first 4 bytes of a record's signature.
//
// In the messages of provider records, a holder's tag is the first 64 bits of its public key, and Format is always 1.
// A keyspace.Set is a byte string of ascending, disjoint, closed ranges of positions. Each range is two unsigned
// varints: its first position, and its last plus 1 modulo 2^64, both with their 64 bits reversed.
// [Summarize.PartCount] n cuts each range into parts of width (last-first)/n + 1, at most 256 in all. A digest is the
// first 16 bytes of a SHA-256: for a part, of its offered keys' digests in key order, and for a key, of the key and
// its holders' tags. With Holder, a key's digest is its last 16 bytes, or zero if the table needs its authorization.
// A table offers a key if it is authorized, or has a holder that may be reachable. [PushRecords] is answered after
// the sync, or rejected as busy after 8 s.
package wire
