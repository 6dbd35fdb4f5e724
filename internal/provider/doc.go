// Package provider is a node's table of provider records: which nodes hold which chunks. The keys and
// holders are in memory, and the signed records in checksummed log files, one for each range of keys.
// docs/records.md has the model, and docs/formats.md the encoding.
//
// # Limits
//
// The limit L is at least 1,024 records. In an open network every key is authorized. The table accepts:
//
//   - the first 8 receipts of an authorized key while those are at most L, whatever else it has;
//   - its further receipts, up to 32, while all receipts are at most L;
//   - receipts of other keys while all are at most L, and these at most L/2, or L/10 for one holder without any
//     authorization;
//   - withdrawals always. It keeps up to L/4, for twice the absence timeout.
//
// An authorized key never drops its last holders for their absence. Another key drops them after 20 absence timeouts,
// or after 2 if it has fewer than 5 receipts.
//
// # Files
//
// FIRST.v1 has the keys from FIRST, in 64 hexadecimal digits, up to the next file's. frame.go has the layout, whose
// integers are big-endian; a frame without records deletes its key. A start reads every file, skips damaged frames,
// and keeps about 60 bytes of memory for a key with 5 holders. On a full or failing disk, the table answers readers
// and rejects writes.
package provider
