package lookup

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/routing"
)

// NeighborsWithProviders is how many close nodes accompany a list of providers in an answer to GET. The
// reader needs them only if every provider fails, and the shorter answer fits one datagram.
const NeighborsWithProviders = 12

// findFrontier returns the index of the candidate up to which answers have listed every node. Candidates
// beyond it may be distant bootstrap peers, and failed ones before it shorten the window, so the end of
// the window says nothing about what has been searched. isLast means that no further page can follow.
func (s *Search) findFrontier() (index int, isLast bool) {
	listedCount := s.width
	if s.hasShortFirstPage {
		// A short page still covers a search that is narrower than it.
		listedCount = max(s.width-routing.NeighborhoodSize+NeighborsWithProviders, min(s.width, NeighborsWithProviders))
	}
	// A page may have listed the searching node, which is not a candidate.
	return min(listedCount, len(s.candidates)) - 1, listedCount >= MaxWidth || len(s.candidates) < listedCount-1
}

// Extend widens a settled search by one neighborhood. It returns false if the search has reached
// MaxWidth, or has run out of nodes.
func (s *Search) Extend(now time.Time) bool {
	index, isLast := s.findFrontier()
	window := slices.Collect(s.iterateWindow(now, s.width))
	if isLast || len(window) == 0 {
		return false
	}
	frontier := s.candidates[index].contact.ID
	s.after = &frontier
	s.width += routing.NeighborhoodSize
	// The nodes at the frontier know best what lies beyond it.
	for len(window) > Parallelism && routing.CompareDistance(s.target, window[len(window)-1].contact.ID, frontier) > 0 {
		window = window[:len(window)-1]
	}
	for _, c := range window[max(len(window)-Parallelism, 0):] {
		c.status = unasked
	}
	return true
}

// IsComplete reports whether the search is settled, and has passed the full provider tables over which
// the target's records may have spilled.
func (s *Search) IsComplete(now time.Time) bool {
	answerCount, nearFullCount, roomCount := 0, 0, 0
	var spillPrefixes []int
	for c := range s.iterateWindow(now, s.width) {
		answerCount++
		switch bits := c.reply.SpillBits; {
		case c.status != answered:
			return false
		case bits == nil:
			roomCount++
		case answerCount <= routing.NeighborhoodSize:
			nearFullCount++
			if *bits > 0 {
				spillPrefixes = append(spillPrefixes, int(*bits))
			}
		}
	}
	if answerCount == 0 {
		return false
	}
	index, isLast := s.findFrontier()
	if isLast || 2*nearFullCount <= min(answerCount, routing.NeighborhoodSize) {
		return true
	}
	frontierBits := routing.CountCommonBits(s.target, s.candidates[index].contact.ID)
	return roomCount >= routing.NeighborhoodSize/2 && (len(spillPrefixes) == 0 || frontierBits < slices.Min(spillPrefixes))
}

// CountEmptyAnswers returns how many of the network's 20 closest nodes have answered and listed no replica.
func (s *Search) CountEmptyAnswers() int {
	if !s.isExact {
		return 0
	}
	count := 0
	for c := range s.iterateWindow(time.Time{}, routing.NeighborhoodSize) {
		if c.status == answered && !c.listsReplica {
			count++
		}
	}
	return count
}

// CountSlow counts the nodes that have left the window with an open request, except those of ListBusy.
func (s *Search) CountSlow(now time.Time) (slowCount int) {
	answerCount := 0
	for _, c := range s.candidates {
		switch {
		case answerCount == s.width:
			return slowCount
		case c.status == answered:
			answerCount++
		case c.status == pending && now.After(c.slowAt) && !c.hasStayedBusy(now):
			slowCount++
		}
	}
	return slowCount
}

// MayHaveSpilled reports whether most of the 20 closest nodes set spill bits, so that only farther ones may have records.
func (s *Search) MayHaveSpilled() bool {
	count := 0
	for c := range s.iterateWindow(time.Time{}, routing.NeighborhoodSize) {
		if c.status == answered && c.reply.SpillBits != nil {
			count++
		}
	}
	return count > routing.NeighborhoodSize/2
}
