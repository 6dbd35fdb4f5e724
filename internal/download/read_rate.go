package download

import (
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// journal/bugs/F895-reader-slower-than-its-link.md has the measurements behind these constants.
const (
	// While packets are read at least minReadDelay late, the socket's buffer is not empty.
	minReadDelay = time.Millisecond
	// minReadSampleBytes is several batches of the socket.
	minReadSampleBytes = 16 * chunk.BlockSize
	// readRateTTL ends the limit once the process keeps up again.
	readRateTTL = 500 * time.Millisecond
	// baseReadWindow and minReadRoundTrip keep the process busy where the RTT is shorter than the handling of a request.
	baseReadWindow, minReadRoundTrip = 1 << 20, 2 * time.Millisecond
	// udp.BufferSize holds all that is requested on a link of up to maxBufferedRate: 1 Gbit/s, and the error of its
	// measurement. There a limit would gain nothing, and a pause of the process would pass for a low rate.
	maxBufferedRate = 1.2e9 / 8
)

// readMeter measures how fast the process reads while packets wait in its socket. Arrival times do not include that
// wait, so the capacity of a link that is faster than the process admits more bytes than the socket's buffer holds.
type readMeter struct {
	// origin is the time at which arrivals.lastAt was 0, according to the packet that has waited least.
	origin time.Time
	// backlogStartedAt is zero unless packets have been waiting since then. backlogStart has the counters at that time.
	backlogStartedAt time.Time
	backlogStart     arrivals
	// rate is in payload bytes per second, as of measuredAt.
	rate       float64
	measuredAt time.Time
	// roundTrip is the moving average of the paths that deliver.
	roundTrip time.Duration
}

// observeRead takes the counters directly after a packet has been read, and the RTT of its path.
func (m *readMeter) observeRead(now time.Time, current arrivals, roundTrip time.Duration) {
	if origin := now.Add(-current.lastAt); m.origin.IsZero() || origin.Before(m.origin) {
		m.origin = origin
	}
	m.roundTrip += (roundTrip - m.roundTrip) / 8
	byteCount, elapsed := current.byteCount-m.backlogStart.byteCount, now.Sub(m.backlogStartedAt)
	switch {
	case now.Sub(m.origin)-current.lastAt < minReadDelay:
		m.backlogStartedAt = time.Time{}
	case m.backlogStartedAt.IsZero():
		m.backlogStartedAt, m.backlogStart = now, current
	case byteCount >= minReadSampleBytes && elapsed > 0:
		m.rate, m.measuredAt = transport.PayloadRatio*float64(byteCount)/elapsed.Seconds(), now
	}
}

// getFlightLimit returns how many bytes may be outstanding on a link of the measured capacity. If the process is the
// bottleneck, that is one RTT of its rate on the paths, and as much in the socket.
func (m *readMeter) getFlightLimit(now time.Time, capacity float64) float64 {
	if now.Sub(m.measuredAt) > readRateTTL || capacity <= max(m.rate, maxBufferedRate) {
		return math.MaxInt32
	}
	return baseReadWindow + 2*m.rate*max(m.roundTrip, minReadRoundTrip).Seconds()
}
