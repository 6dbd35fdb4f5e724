package files

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// parityLeadTime is how long before the end of its group a late chunk's parity is fetched. Earlier, parity
	// would take the downlink from chunks that are on time, and the chunk's holders might still catch up.
	parityLeadTime = time.Second
	// With up to maxExcessErasures more late members than parity chunks, the parity replaces the slowest of them. More show an
	// overload, to which it would add.
	maxExcessErasures = 2
	// parityPieceSize is the unit in which a prefetch is canceled as the chunk's holders advance.
	parityPieceSize = 32 * chunk.BlockSize
)

// parityPrefetch loads the parity of a late chunk into the cache while the rest of its group is still arriving, so
// that the reconstruction need not wait for it.
type parityPrefetch struct {
	resolver *Resolver
	group    parity.Group
	streamID uint64
	// rowCount counts the parity chunks that have been started.
	rowCount int
	pieces   []pinnedRange
}

// update starts required of the first rowCount parity chunks, and cancels what is no longer required. Holders
// deliver a chunk from its start, so the parity is fetched from its end.
func (p *parityPrefetch) update(ctx context.Context, required Extent, rowCount int) {
	p.releaseOutside(required)
	for ; p.rowCount < rowCount; p.rowCount++ {
		for end := required.Offset + required.Length; end > required.Offset; {
			start := max((end-1)/parityPieceSize*parityPieceSize, required.Offset)
			if e := NewRefExtent(p.group.Parity[p.rowCount], start, end-start); e.Length > 0 {
				p.pieces = append(p.pieces, p.resolver.pinRange(ctx, e, p.streamID))
			}
			end = start
		}
	}
}

// releaseOutside unpins the pieces that do not overlap kept, which may be empty.
func (p *parityPrefetch) releaseOutside(kept Extent) {
	p.pieces = slices.DeleteFunc(p.pieces, func(piece pinnedRange) bool {
		isOutside := piece.Offset+piece.Length <= kept.Offset || piece.Offset >= kept.Offset+kept.Length
		if isOutside {
			p.resolver.memory.unpin(piece.segment)
		}
		return isOutside
	})
}

// countPrefetchedRows returns how many of the group's parityCount chunks to fetch now.
func (s groupState) countPrefetchedRows(parityCount int) int {
	erasureCount := s.lateCount + s.missingCount
	if s.expectsMember || s.onTimeDelay > parityLeadTime || erasureCount > parityCount+maxExcessErasures {
		return 0
	}
	return min(erasureCount, parityCount)
}
