// Package records keeps provider records on the live nodes closest to their keys. Records are soft state,
// with no quorum and no owner: a table copies the keys that it becomes close to, passes on those that it is
// no longer close to, and drops departed holders, and each holder corrects what tables say about it.
// docs/records.md describes the protocol.
//
// A holder checks a sample of its records every 30 s, and all of them after a start and every 6 hours. The tests run
// whole nodes in virtual time. Some faults also run on processes behind kernel NAT, which needs root, ip and nft:
//
//	go test ./internal/records -run TestProcesses -lumen /path/to/lumen
package records
