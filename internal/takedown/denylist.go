package takedown

import (
	"math/big"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// denylistSetupTime is how long after its start a node may still get a denylist, whose lookups need a running node.
const denylistSetupTime = 2 * time.Second

// SetDenylist makes Withholds include the result of getDenylist, which must not block.
func (s *Service) SetDenylist(getDenylist func() Ranges) { s.getDenylist.Store(&getDenylist) }

// Withholds reports whether a holder refuses the blocks [start, end) of a chunk, given in bytes. s may be nil.
func (s *Service) Withholds(key chunk.Key, start, end int) bool {
	return s.isDenylisted(key, start, end) || s.IsBlockTakenDown(key, start, end)
}

func (s *Service) isDenylisted(key chunk.Key, start, end int) bool {
	if s == nil {
		return false
	}
	// Other holders serve the files that share a block with a denied one.
	getDenylist := s.getDenylist.Load()
	return getDenylist != nil && (*getDenylist)().Overlaps(key, start, end)
}

// GetDenylistedBlocks returns a bit for each block that the denylist alone withholds, of a chunk of size bytes. s may be nil.
func (s *Service) GetDenylistedBlocks(key chunk.Key, size int) *big.Int {
	return selectBlocks(size, func(start, end int) bool {
		return s.isDenylisted(key, start, end) && !s.IsBlockTakenDown(key, start, end)
	})
}

// GetAllDenylistedBlocks is GetDenylistedBlocks as it would be if every takedown were undone.
func (s *Service) GetAllDenylistedBlocks(key chunk.Key, size int) *big.Int {
	return selectBlocks(size, func(start, end int) bool { return s.isDenylisted(key, start, end) })
}

func selectBlocks(size int, isSelected func(start, end int) bool) *big.Int {
	blocks := new(big.Int)
	for start := 0; start < size; start += chunk.BlockSize {
		if isSelected(start, min(start+chunk.BlockSize, size)) {
			blocks.SetBit(blocks, start/chunk.BlockSize, 1)
		}
	}
	return blocks
}

// SetDenylistPending makes IsDenylistPending include the result of isPending, which must not block.
func (s *Service) SetDenylistPending(isPending func() bool) { s.isDenylistPending.Store(&isPending) }

// IsDenylistPending reports whether GetDenylistedBlocks may lack blocks that the operator has denied. s may be nil.
func (s *Service) IsDenylistPending() bool {
	if s == nil {
		return false
	}
	isPending := s.isDenylistPending.Load()
	return isPending != nil && (*isPending)() || time.Since(s.startTime) < denylistSetupTime
}

// SetDenylistBounds makes GetPossiblyDenylistedBlocks include the result of getBounds, which must not block.
func (s *Service) SetDenylistBounds(getBounds func() []Ranges) { s.getDenylistBounds.Store(&getBounds) }

// GetPossiblyDenylistedBlocks is GetAllDenylistedBlocks, and the blocks that the denylist can turn out to
// withhold once a takedown ends. s may be nil.
func (s *Service) GetPossiblyDenylistedBlocks(key chunk.Key, size int) *big.Int {
	var bounds []Ranges // They are read first, because a lookup adds its ranges before it removes its bound.
	if s != nil && s.getDenylistBounds.Load() != nil {
		bounds = (*s.getDenylistBounds.Load())()
	}
	bounds = slices.DeleteFunc(slices.Clone(bounds), func(bound Ranges) bool { return !bound.Overlaps(key, 0, size) })
	return selectBlocks(size, func(start, end int) bool {
		return s.isDenylisted(key, start, end) || slices.ContainsFunc(bounds, func(bound Ranges) bool { return bound.Overlaps(key, start, end) })
	})
}
