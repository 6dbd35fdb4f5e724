package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// A run ends after maxCleanPackets without loss.
	maxCleanPackets = 6
	// A sample needs minSampleGaps gaps, minSampleLosses lost packets and minSampleDuration. Random loss,
	// even in bursts, seldom has them all.
	minSampleGaps, minSampleLosses = 4, 12
	minSampleDuration              = 5 * time.Millisecond
	// The rate is the median of overflowSampleCount samples. It is seldom too low by refutingGain.
	overflowSampleCount, refutingGain = 5, 4
	// After maxRefutationDelay, even a slow link whose rate is that wrong has passed a block.
	maxRefutationDelay = 200 * time.Millisecond
)

// overflowMeter measures the rate of a link while it drops most packets.
//
// A policer's bucket is empty, or a queue full, whenever it drops. So what arrives between two drops is the link's
// rate, without any burst. One source that delivers without loss ends such a run.
type overflowMeter struct {
	// start and end are the first and the latest gap of the run.
	start, end, previous arrivals
	gapCount             int
	// lastDrop is the latest gap that has continued a run.
	lastDrop arrivals
	// samples are rates.
	samples []float64
}

// observeArrivals reports whether current completes a sample. With isExplained, loss is not the link's.
func (m *overflowMeter) observeArrivals(current arrivals, isExplained bool) bool {
	receivedCount, missedCount := current.packetCount-m.previous.packetCount, current.missedCount-m.previous.missedCount
	cleanCount := m.previous.packetCount - m.end.packetCount
	m.previous = current
	if isExplained || receivedCount == 0 || 2*missedCount < receivedCount {
		return false
	}
	m.end = current
	runLosses := current.missedCount - m.start.missedCount
	if cleanCount > maxCleanPackets || m.start == (arrivals{}) || 2*runLosses < current.packetCount-m.start.packetCount {
		m.start, m.gapCount = current, 0
		return false
	}
	m.gapCount++
	m.lastDrop = current
	if m.gapCount < minSampleGaps || runLosses < minSampleLosses || current.lastAt-m.start.lastAt < minSampleDuration {
		return false
	}
	m.samples = append(m.samples[max(len(m.samples)+1-overflowSampleCount, 0):], current.computeRate(m.start, 0))
	m.start, m.gapCount = current, 0
	return true
}

// getRate returns the median of the latest samples, or 0. A sample is too low if it spans a pause of the sources,
// and too high if it begins after one.
func (m *overflowMeter) getRate() float64 {
	if len(m.samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(m.samples))[len(m.samples)/2]
}

// isRefuted reports whether far more has arrived since lastDrop than its rate allows.
func (m *overflowMeter) isRefuted() bool {
	elapsed := m.previous.lastAt - m.lastDrop.lastAt
	if len(m.samples) == 0 || elapsed > maxRefutationDelay {
		return false
	}
	return float64(m.previous.byteCount-m.lastDrop.byteCount) > refutingGain*m.getRate()*elapsed.Seconds()+chunk.BlockSize
}
