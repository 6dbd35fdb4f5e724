package lookup

import (
	"time"

	"github.com/lumen-archive/lumen/internal/routing"
)

// Tally summarizes the answers of the 20 closest candidates.
type Tally struct {
	// OwnerCount counts the answers whose list of replicas is definite.
	OwnerCount int
	// MemberCount is the largest neighborhood size that anyone reported.
	MemberCount int
	// SpillBits is the shortest prefix that a spill flag names, or -1 if there is no flag.
	SpillBits int
}

// TallyAnswers counts the answers so far. Slow candidates keep their rank: a farther node enters
// the 20 only for one that has failed, or has said that it is not an owner.
func (s *Search) TallyAnswers() Tally {
	tally, unansweredCount := Tally{SpillBits: -1}, 0
	for c := range s.iterateWindow(time.Time{}, OwnerWidth) {
		if tally.OwnerCount+unansweredCount == routing.NeighborhoodSize {
			break
		}
		if c.status != answered {
			unansweredCount++
			continue
		}
		if c.reply.Owner {
			tally.OwnerCount++
		}
		tally.MemberCount = max(tally.MemberCount, int(c.reply.MemberCount))
		if bits := c.reply.SpillBits; bits != nil && (tally.SpillBits < 0 || int(*bits) < tally.SpillBits) {
			tally.SpillBits = int(*bits)
		}
	}
	// A node that understates its neighborhood must not lower the quorum.
	tally.MemberCount = max(tally.MemberCount, tally.OwnerCount+unansweredCount)
	return tally
}

// IsSpillCovered reports whether the window reaches past the nodes that share spillBits leading
// bits with the target.
func (s *Search) IsSpillCovered(now time.Time, spillBits int) bool {
	window := s.ListWindow(now)
	return len(window) < s.width || s.width >= MaxWidth ||
		routing.CountCommonBits(s.target, window[len(window)-1].ID) < spillBits
}

// HasReadQuorum reports whether the replicas listed so far are all that a saved chunk can have:
// a read quorum of owners has answered, and every spill flag has been followed.
func (s *Search) HasReadQuorum(now time.Time) bool {
	tally := s.TallyAnswers()
	if tally.OwnerCount < routing.GetReadQuorum(tally.MemberCount) {
		return false
	}
	if tally.SpillBits < 0 {
		return true
	}
	if !s.IsSettled(now) || !s.IsSpillCovered(now, tally.SpillBits) {
		return false
	}
	// Spilled records are on at least a write quorum of the nodes in the prefix, so they have
	// been seen unless that many are silent.
	silentCount := 0
	for _, c := range s.candidates {
		if c.status != answered && c.status != unasked && routing.CountCommonBits(s.target, c.contact.ID) >= tally.SpillBits {
			silentCount++
		}
	}
	return silentCount < routing.GetWriteQuorum(tally.MemberCount)
}
