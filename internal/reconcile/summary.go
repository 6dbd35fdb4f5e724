// Package reconcile finds and transfers the provider records that differ between two nodes, by
// comparing digests of ever narrower key ranges. It keeps no state about a peer, so a lost or
// restored disk needs no special case, and equal tables cost one exchange whatever their size.
package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

const digestSize = 16

// Digest summarizes the holders of one key, or of a range of keys.
type Digest [digestSize]byte

// Scanner visits the keys in region in ascending order, each with its digest, until visit returns false.
type Scanner func(region keyspace.Set, visit func(chunk.Key, Digest) bool) error

// GetKeyDigest returns the digest that stands for key when only one holder's receipts are compared.
func GetKeyDigest(key chunk.Key) Digest { return Digest(key[digestSize:]) }

// AbsentSet has the holders that a comparison ignores in keys with enough other holders. Tables drop a
// departed holder at different times, and would otherwise copy its receipts back and forth.
type AbsentSet map[provider.HolderTag]bool

func newAbsentSet(tags []uint64) AbsentSet {
	set := make(AbsentSet, len(tags))
	for _, tag := range tags {
		set[provider.HolderTag(tag)] = true
	}
	return set
}

// ListTags returns the wire form of a.
func (a AbsentSet) ListTags() (tags []uint64) {
	for tag := range a {
		tags = append(tags, uint64(tag))
	}
	slices.Sort(tags)
	return tags
}

// isApplicable reports whether enough of holders remain without those in a.
func (a AbsentSet) isApplicable(holders []provider.HolderTag) bool {
	if len(a) == 0 || len(holders) <= placement.ReplicaCount {
		return false
	}
	count := 0
	for _, holder := range holders {
		if !a[holder] {
			count++
		}
	}
	return count >= placement.ReplicaCount
}

// FilterGroup returns group without the records that a comparison ignores.
func (a AbsentSet) FilterGroup(group provider.Group) provider.Group {
	if a.isApplicable(group.ListHolders()) {
		group.Records = slices.DeleteFunc(slices.Clone(group.Records), func(record provider.Record) bool {
			return a[provider.GetHolderTag(record.Signer)]
		})
	}
	return group
}

// NewScanner scans the offered keys that have a holder. A key's digest covers its
// holders and not their epochs, because any receipt of a holder serves a reader equally well.
func (r *Replica) NewScanner(absent AbsentSet) Scanner {
	return func(region keyspace.Set, visit func(chunk.Key, Digest) bool) error {
		var buffer []byte
		return r.Table.Scan(region, func(entry *provider.IndexEntry) bool {
			if len(entry.Holders) == 0 || !r.IsOffered(entry) {
				return true
			}
			buffer = append(buffer[:0], entry.Key[:]...)
			isFiltered := absent.isApplicable(entry.Holders)
			for _, holder := range entry.Holders {
				if !isFiltered || !absent[holder] {
					buffer = binary.BigEndian.AppendUint64(buffer, uint64(holder))
				}
			}
			sum := sha256.Sum256(buffer)
			return visit(entry.Key, Digest(sum[:]))
		})
	}
}

// newHolderScanner scans the keys that have a receipt of holder. A key that
// lacks its authorization has the zero digest, so that the holder finds it and supplies one.
func newHolderScanner(table *provider.Table, holder identity.PublicKey) Scanner {
	needsAuthorization := !table.IsAuthorized(identity.PublicKey{})
	return func(region keyspace.Set, visit func(chunk.Key, Digest) bool) error {
		isHolder := func(tag provider.HolderTag) bool { return tag == provider.GetHolderTag(holder) }
		return table.GetIndex().ScanHeldBy(region, isHolder, func(entry *provider.IndexEntry) bool {
			if needsAuthorization && entry.Publisher == (identity.PublicKey{}) {
				return visit(entry.Key, Digest{})
			}
			return visit(entry.Key, GetKeyDigest(entry.Key))
		})
	}
}

// part is a range and its summary. The digest of a part with no keys is zero.
type part struct {
	keyspace.Range
	keyCount int
	digest   Digest
}

func splitRanges(ranges keyspace.Set, partCount int) keyspace.Set {
	if partCount < 2 {
		return ranges
	}
	var parts keyspace.Set
	for _, r := range ranges {
		parts = append(parts, r.Split(partCount)...)
	}
	return parts
}

// summarize hashes the digests in each range in order. Unlike a sum or an XOR, that gives a signer
// no way to craft records that cancel out another's.
func summarize(scan Scanner, ranges keyspace.Set) ([]part, error) {
	parts, hasher := make([]part, len(ranges)), sha256.New()
	var buffer Digest
	for index, r := range ranges {
		current := &parts[index]
		current.Range = r
		hasher.Reset()
		err := scan(ranges[index:index+1], func(_ chunk.Key, digest Digest) bool {
			buffer = digest
			hasher.Write(buffer[:])
			current.keyCount++
			return true
		})
		if err != nil {
			return nil, err
		}
		if current.keyCount > 0 {
			current.digest = Digest(hasher.Sum(nil))
		}
	}
	return parts, nil
}

func encodeSummary(parts []part) *wire.Summary {
	summary := &wire.Summary{KeyCounts: make([]uint32, len(parts))}
	for index, current := range parts {
		if summary.KeyCounts[index] = uint32(current.keyCount); current.keyCount > 0 {
			summary.Digests = append(summary.Digests, current.digest[:]...)
		}
	}
	return summary
}

func decodeSummary(summary wire.Summary, ranges keyspace.Set) ([]part, error) {
	if len(summary.KeyCounts) != len(ranges) {
		return nil, fmt.Errorf("summary of %d parts, expected %d", len(summary.KeyCounts), len(ranges))
	}
	const maxKeyCount = 1 << 22 // Keeps sums of counts within 32 bits.
	parts, digests := make([]part, len(ranges)), summary.Digests
	for index, r := range ranges {
		parts[index] = part{Range: r, keyCount: int(min(summary.KeyCounts[index], maxKeyCount))}
		if parts[index].keyCount == 0 {
			continue
		}
		if len(digests) < digestSize {
			return nil, fmt.Errorf("summary has no digest for part %d", index)
		}
		parts[index].digest, digests = Digest(digests), digests[digestSize:]
	}
	return parts, nil
}
