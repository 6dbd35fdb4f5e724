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
	// The rate needs minReadSampleBytes, which is several batches of the socket, and averages up to maxReadSampleBytes.
	minReadSampleBytes, maxReadSampleBytes = 16 * chunk.BlockSize, 2 * chunk.MaxSize
	// readRateTTL ends the limit once the process keeps up again.
	readRateTTL = 500 * time.Millisecond
	// baseReadWindow and minReadRoundTrip keep the process busy where the RTT is shorter than the handling of a request.
	baseReadWindow, minReadRoundTrip = 1 << 20, 2 * time.Millisecond
	// udp.BufferSize holds all that is requested on a link of up to maxBufferedRate: 1 Gbit/s, and the error of its
	// measurement. A lower read rate is taken for a pause of the process.
	maxBufferedRate = 1.2e9 / 8
)

// readMeter measures how fast the process reads while packets wait in its socket. Arrival times do not include that
// wait, so the capacity of a link that is faster than the process admits more bytes than the socket's buffer holds.
type readMeter struct {
	// origin is the time at which arrivals.lastAt was 0, according to the packet that has waited least.
	origin time.Time
	// lateReadAt is the time of the previous read if that was late, and otherwise zero. lateByteCount is its arrivals.byteCount.
	lateReadAt    time.Time
	lateByteCount int64
	// busyBytes of payload were read in busySeconds between late reads, the last of them at measuredAt.
	busyBytes, busySeconds float64
	measuredAt             time.Time
	// roundTrip is the moving average of the paths that deliver.
	roundTrip time.Duration
}

// observeRead takes the counters directly after a packet has been read, and the RTT of its path.
func (m *readMeter) observeRead(now time.Time, current arrivals, roundTrip time.Duration) {
	if origin := now.Add(-current.lastAt); m.origin.IsZero() || origin.Before(m.origin) {
		m.origin = origin
	}
	m.roundTrip += (roundTrip - m.roundTrip) / 8
	if now.Sub(m.origin)-current.lastAt < minReadDelay {
		m.lateReadAt = time.Time{}
		return
	}
	if byteCount := transport.PayloadRatio * float64(current.byteCount-m.lateByteCount); !m.lateReadAt.IsZero() {
		if byteCount == 0 {
			return // One batch has a read for each of its exchanges.
		}
		if m.busyBytes > maxReadSampleBytes {
			m.busyBytes, m.busySeconds = m.busyBytes/2, m.busySeconds/2
		}
		m.busyBytes += byteCount
		m.busySeconds += min(now.Sub(m.lateReadAt).Seconds(), byteCount/maxBufferedRate)
		m.measuredAt = now
	}
	m.lateReadAt, m.lateByteCount = now, current.byteCount
}

// getFlightLimit returns how many bytes may be outstanding on a link of the measured capacity. If the process is the
// bottleneck, that is one RTT of its rate on the paths, and as much in the socket.
func (m *readMeter) getFlightLimit(now time.Time, capacity float64) float64 {
	if capacity <= maxBufferedRate || now.Sub(m.measuredAt) > readRateTTL || m.busyBytes < minReadSampleBytes || m.busySeconds == 0 {
		return math.MaxInt32
	}
	return baseReadWindow + 2*m.busyBytes/m.busySeconds*max(m.roundTrip, minReadRoundTrip).Seconds()
}
