package repair

import (
	"iter"
	"math"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
)

// backlogSweepFactor lengthens the sweep while it is the only way to find some shortages.
const backlogSweepFactor = 4

// holderSet is a set of holders.
type holderSet map[provider.HolderTag]bool

// scanner chooses the keys that a scan assesses, so that its cost follows the changes and not the number of keys.
// A chunk can become short only if a holder ceases to count, or if its list of holders changes. The sweep finds
// what else a chunk may need, such as a wider spread once the network has grown. It does no I/O.
type scanner struct {
	iterateKeys keyIterator
	// iterateHeldBy yields the positions of the keys that have one of holders.
	iterateHeldBy func(holders holderSet) iter.Seq[uint64]
	sweepLength   int

	schedule reportSchedule
	sweep    sweep
	// backlogEndLap is the lap of the sweep by which it has seen every shortage for which schedule had no room.
	backlogEndLap int
}

// scanChanges is what has happened since the previous scan.
type scanChanges struct {
	// holders count for less than they did, and the keys at positions have other holders.
	holders   holderSet
	positions []uint64
	// isIncomplete means that any key may have changed.
	isIncomplete bool
}

// scanKeys calls assess for the keys that are short already or that changes concern, and for the next ones of the
// sweep. assess reports each shortage to s.schedule.
func (s *scanner) scanKeys(changes scanChanges, assess func(chunk.Key)) {
	s.schedule.startScan()
	length := s.sweepLength
	if changes.isIncomplete {
		length = math.MaxInt
	} else if s.sweep.lapCount < s.backlogEndLap {
		length *= backlogSweepFactor
	}
	assessOnce := func(key chunk.Key) {
		if !s.schedule.isObserved(key) {
			assess(key)
		}
	}
	assessPosition := func(position uint64) {
		for key := range s.iterateKeys(position) {
			if keyspace.GetPosition(key) == position {
				assessOnce(key)
			}
			return
		}
	}
	if !s.sweep.visitKeys(s.iterateKeys, length, assessOnce) {
		for position := range s.schedule.previous {
			assessPosition(position)
		}
		for _, position := range changes.positions {
			assessPosition(position)
		}
		if len(changes.holders) > 0 {
			for position := range s.iterateHeldBy(changes.holders) {
				assessPosition(position)
			}
		}
	}
	if s.schedule.hasOverflowed {
		s.backlogEndLap = s.sweep.lapCount + 2
	}
}

// severityTracker finds the holders that count for less than they did at the previous scan.
type severityTracker struct {
	// severities leaves out the holders with severity 0.
	severities map[provider.HolderTag]int
}

// findWorsened takes the Policy.getSeverity of every absent holder.
func (t *severityTracker) findWorsened(severities map[provider.HolderTag]int) holderSet {
	worsened := make(holderSet)
	for tag, severity := range severities {
		if severity > t.severities[tag] {
			worsened[tag] = true
		}
	}
	t.severities = severities
	return worsened
}
