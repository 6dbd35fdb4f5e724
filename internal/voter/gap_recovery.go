package voter

import (
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

// maxRecoveryMarkCount bounds gapRecovery.Positions, which each write of the checkpoint encodes.
const maxRecoveryMarkCount = 1024

// gapRecovery prevents a gap if the node returns to the journal that it had before a backup. Invariant: the marks with
// Digest, together with Positions, include all that any process of the node has stored since. The zero value ends no gap.
type gapRecovery struct {
	Digest    uint64     `cbor:"1,keyasint,omitempty"`
	Positions []position `cbor:"2,keyasint,omitempty"`
}

// recordMarks only appends to Positions, so the copies in earlier checkpoints stay valid.
func (g *gapRecovery) recordMarks(added wire.MarkBucket) {
	if g.Digest == 0 || len(g.Positions)+len(added.Suffixes) > maxRecoveryMarkCount {
		*g = gapRecovery{}
		return
	}
	for _, suffix := range added.Suffixes {
		g.Positions = append(g.Positions, position(added.Index)<<52|position(suffix)<<20)
	}
}

// restoreMarks adds Positions to marks.
func (g *gapRecovery) restoreMarks(marks *markSet) {
	byShard := groupMarks(g.Positions)
	for _, restored := range slices.Concat(byShard[:]...) {
		marks.add(restored, math.MaxInt)
	}
}

func (s *shard) closeGap() {
	s.gap, s.lostStatements = wire.MarkGapNone, wire.LogPrefix{}
}

// closeFilledGap ends a gap once the node has exactly what it had before.
func (s *shard) closeFilledGap() {
	if s.gap != wire.MarkGapNone && s.lostDigest != 0 && s.marks.digest == s.lostDigest && s.log.hasPrefix(s.lostStatements) {
		s.closeGap()
		s.member.journal.addRecord(s.getListRecord())
	}
}
