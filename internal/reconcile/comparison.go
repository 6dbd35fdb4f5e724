package reconcile

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	fanOut = 16
	// A differing part is reported once the peer has at most maxLeafKeys in it, where a listing is as
	// cheap as another level, or at most maxBulkKeys of which half are certainly new.
	maxLeafKeys = 4
	maxBulkKeys = 256
	// MaxDifferenceKeys bounds the keys that the peer says it has in one reported difference.
	MaxDifferenceKeys = 1024
)

// Direction says which side's surplus keys a comparison seeks.
type Direction uint8

// The directions. Both is the zero value.
const (
	Both Direction = iota
	ToPeer
)

// Comparison compares local keys with the records of one peer. A dishonest peer can prolong it
// until ctx ends, but cannot make it use more memory.
type Comparison struct {
	Peer  Peer
	Local Scanner
	// Holder, if set, compares only which keys have a receipt of that node.
	Holder *identity.PublicKey
	// Absent is the set that Local applies. It has at most wire.MaxAbsentHolders members.
	Absent    AbsentSet
	Direction Direction
	// OnDifference receives ranges that differ, up to wire.MaxRanges at a time.
	OnDifference func(keyspace.Set) error
}

// Run compares region.
func (c *Comparison) Run(ctx context.Context, region keyspace.Set) error {
	for ranges := range slices.Chunk(region, wire.MaxRanges) {
		if err := c.compareRanges(ctx, ranges, 1); err != nil {
			return err
		}
	}
	return nil
}

func (c *Comparison) compareRanges(ctx context.Context, ranges keyspace.Set, partCount int) error {
	remote, err := c.fetchSummary(ctx, ranges, partCount)
	if err != nil {
		return err
	}
	local, err := summarize(c.Local, splitRanges(ranges, partCount))
	if err != nil {
		return err
	}
	var leaves []part
	var branches, sparse keyspace.Set
	for index, current := range remote {
		switch {
		case !c.isDifferent(local[index], current):
		case c.Direction == ToPeer && current.keyCount > 0 && current.First < current.Last:
			// A listing would also have the peer's other keys, which may be hundreds for each local one.
			if local[index].keyCount <= fanOut || 2*local[index].keyCount <= current.keyCount {
				sparse = append(sparse, current.Range)
			} else {
				branches = append(branches, current.Range)
			}
		case isLeaf(local[index], current):
			leaves = append(leaves, current)
		default:
			branches = append(branches, current.Range)
		}
	}
	if err := c.reportLeaves(leaves); err != nil {
		return err
	}
	if err := c.compareLocalKeys(ctx, sparse); err != nil {
		return err
	}
	for batch := range slices.Chunk(branches, wire.MaxSummaryParts/fanOut) {
		if err := c.compareRanges(ctx, batch, fanOut); err != nil {
			return err
		}
	}
	return nil
}

// compareLocalKeys compares the position of each local key in region.
func (c *Comparison) compareLocalKeys(ctx context.Context, region keyspace.Set) error {
	if len(region) == 0 {
		return nil
	}
	var positions keyspace.Set
	err := c.Local(region, func(key chunk.Key, _ Digest) bool {
		positions = append(positions, keyspace.NewPrefix(keyspace.GetPosition(key), 64))
		return true
	})
	if err != nil {
		return err
	}
	return c.Run(ctx, slices.Compact(positions))
}

func (c *Comparison) isDifferent(local, remote part) bool {
	if c.Direction == ToPeer && local.keyCount == 0 {
		return false
	}
	// Where the peer has no keys, it may have the withdrawals of the local ones.
	return local != remote
}

func isLeaf(local, remote part) bool {
	isBulk := remote.keyCount <= maxBulkKeys && 2*local.keyCount <= remote.keyCount
	return isBulk || remote.keyCount <= maxLeafKeys || remote.First == remote.Last
}

func (c *Comparison) reportLeaves(leaves []part) error {
	for len(leaves) > 0 {
		var ranges keyspace.Set
		for keyCount := 0; len(leaves) > 0 && len(ranges) < wire.MaxRanges && keyCount+maxBulkKeys <= MaxDifferenceKeys; leaves = leaves[1:] {
			ranges = ranges.Append(leaves[0].Range)
			keyCount += leaves[0].keyCount
		}
		if err := c.OnDifference(ranges); err != nil {
			return err
		}
	}
	return nil
}

func (c *Comparison) fetchSummary(ctx context.Context, ranges keyspace.Set, partCount int) ([]part, error) {
	request := &wire.Summarize{Ranges: ranges, PartCount: uint8(partCount), Holder: c.Holder, Format: wire.RecordFormat, Absent: c.Absent.ListTags()}
	var summary wire.Summary
	if _, err := c.Peer.sendRequest(ctx, wire.Encode(request), &summary, 0); err != nil {
		return nil, err
	}
	return decodeSummary(summary, splitRanges(ranges, partCount))
}
