package takedown

import (
	"math/big"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// denylistSetupTime is how long after its start a node may still get a denylist, whose lookups need a running node.
const denylistSetupTime = 2 * time.Second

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
