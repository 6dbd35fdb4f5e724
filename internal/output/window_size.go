package output

import (
	"time"

	"github.com/lumen-archive/lumen/internal/download"
)

const (
	// minWindowSize, for the memory of one download's open chunks, keeps enough holders busy for 1 Gbit/s.
	minWindowSize = 128 << 20
	// A chunk is open for windowRoundTrips: its lookup, its ranges, two rounds of retransmissions, and its write.
	windowRoundTrips = 5
	// rateInterval is the least time over which the rate is measured.
	rateInterval = 100 * time.Millisecond
)

// windowSizer makes the window of a download follow its bandwidth-delay product. The memory limit bounds the result.
type windowSizer struct {
	// roundTrip is the shortest search for a holder, and rate is in bytes per second.
	roundTrip time.Duration
	rate      float64
	// byteCount bytes have arrived since intervalStart.
	byteCount     int
	intervalStart time.Time
}

// addFetch takes a fetch of size bytes that has ended at now, and returns the size of the window.
func (s *windowSizer) addFetch(now time.Time, size int, trace download.Trace) int {
	if trace.FirstHolder > 0 && (s.roundTrip == 0 || trace.FirstHolder < s.roundTrip) {
		s.roundTrip = trace.FirstHolder
	}
	if s.intervalStart.IsZero() {
		s.intervalStart = trace.Start
	}
	s.byteCount += max(size, 0)
	if elapsed := now.Sub(s.intervalStart); elapsed >= max(rateInterval, 2*s.roundTrip) {
		// Chunks end in groups, so one interval can halve the rate at most.
		s.rate = max(float64(s.byteCount)/elapsed.Seconds(), s.rate/2)
		s.byteCount = 0
		s.intervalStart = now
	}
	return max(int(min(s.rate*windowRoundTrips*s.roundTrip.Seconds(), 1<<30)), minWindowSize)
}
