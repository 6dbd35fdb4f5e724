package repair

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// maxTimedShortages bounds a schedule to 8 MB, and the assessments that it adds to a scan.
const maxTimedShortages = 128 << 10

// reportTimer is the state of one chunk's shortage.
type reportTimer struct {
	dueScan      uint32
	attemptCount uint16
	missingCount uint8
}

// reportSchedule decides on which scans a shortage is reported: first after a delay that keeps its
// many observers apart, then at doubling intervals, so that outdated records cost little.
type reportSchedule struct {
	// maxInterval is in scans.
	maxInterval int
	scanIndex   uint32
	// Both are keyed by position. A chunk that is no longer short is not carried over to current.
	previous, current map[uint64]reportTimer
	// addedCount is the number of timers in current that previous lacks.
	addedCount int
	// hasOverflowed means that a shortage of this scan has got no timer.
	hasOverflowed bool
}

func (s *reportSchedule) startScan() {
	s.scanIndex++
	s.previous = s.current
	s.current = make(map[uint64]reportTimer, len(s.previous))
	s.addedCount = 0
	s.hasOverflowed = false
}

// isObserved reports whether key has got a timer in this scan.
func (s *reportSchedule) isObserved(key chunk.Key) bool {
	_, hasTimer := s.current[keyspace.GetPosition(key)]
	return hasTimer
}

// observeShortage notes that key lacks missingCount replicas. If the shortage is new or has grown,
// getDelay gives the scans until its first report. One for which there is no room is due whenever it is observed.
func (s *reportSchedule) observeShortage(key chunk.Key, missingCount int, getDelay func() int) (attemptCount int, isDue bool) {
	position := keyspace.GetPosition(key)
	timer, isKnown := s.previous[position]
	if !isKnown && len(s.previous)+s.addedCount >= maxTimedShortages {
		s.hasOverflowed = true
		return int(s.scanIndex), true
	}
	if !isKnown {
		s.addedCount++
	}
	if !isKnown || missingCount > int(timer.missingCount) {
		dueScan := s.scanIndex + uint32(getDelay())
		if isKnown {
			dueScan = min(dueScan, timer.dueScan)
		}
		timer = reportTimer{dueScan: dueScan}
	}
	timer.missingCount = uint8(missingCount)
	s.current[position] = timer
	return int(timer.attemptCount), s.scanIndex >= timer.dueScan
}

// recordReport must follow observeShortage of key in the same scan.
func (s *reportSchedule) recordReport(key chunk.Key) {
	position := keyspace.GetPosition(key)
	timer, hasTimer := s.current[position]
	if !hasTimer {
		return
	}
	timer.attemptCount++
	timer.dueScan = s.scanIndex + uint32(min(2<<min(timer.attemptCount, 20), s.maxInterval))
	s.current[position] = timer
}

// limitDelay makes the next report of key due within scanCount scans. It must follow observeShortage of key.
func (s *reportSchedule) limitDelay(key chunk.Key, scanCount uint32) {
	position := keyspace.GetPosition(key)
	timer, hasTimer := s.current[position]
	if !hasTimer {
		return
	}
	timer.dueScan = min(timer.dueScan, s.scanIndex+scanCount)
	s.current[position] = timer
}
