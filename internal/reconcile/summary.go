// Package reconcile finds and transfers the provider records that differ between two nodes, by
// comparing digests of ever narrower key ranges. It keeps no state about a peer, so a lost or
// restored disk needs no special case, and equal tables cost one exchange whatever their size.
package reconcile

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	digestSize = len(provider.Digest{})
	// knownSize is the size of an entry of wire.ListRecords.Known.
	knownSize = 8
)

// Scanner visits the keys in region in ascending order, each with a digest of its records, until
// visit returns false.
type Scanner func(region keyspace.Set, visit func(chunk.Key, provider.Digest) bool) error

// GetKeyDigest returns the digest that stands for key when only one holder's receipts are compared.
func GetKeyDigest(key chunk.Key) provider.Digest { return provider.Digest(key[digestSize:]) }

// newTableScanner scans all of table or, if holder is set, the keys that have a receipt of holder.
func newTableScanner(table *provider.Table, holder *identity.PublicKey) Scanner {
	return func(region keyspace.Set, visit func(chunk.Key, provider.Digest) bool) error {
		return table.Scan(region, func(entry *provider.IndexEntry) bool {
			if holder == nil {
				return visit(entry.Key, entry.Digest)
			}
			return !slices.Contains(entry.Holders, provider.GetHolderTag(*holder)) || visit(entry.Key, GetKeyDigest(entry.Key))
		})
	}
}

// part is a range and its summary. The digest of a part with no keys is zero.
type part struct {
	keyspace.Range
	keyCount int
	digest   provider.Digest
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
	var buffer provider.Digest
	for index, r := range ranges {
		current := &parts[index]
		current.Range = r
		hasher.Reset()
		err := scan(ranges[index:index+1], func(_ chunk.Key, digest provider.Digest) bool {
			buffer = digest
			hasher.Write(buffer[:])
			current.keyCount++
			return true
		})
		if err != nil {
			return nil, err
		}
		if current.keyCount > 0 {
			current.digest = provider.Digest(hasher.Sum(nil))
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
		parts[index].digest, digests = provider.Digest(digests), digests[digestSize:]
	}
	return parts, nil
}
