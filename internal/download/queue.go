package download

import (
	"slices"
	"time"
)

// queueMeter estimates the queue in front of the downlink from the round trips of range requests.
// The median ignores a queue at one holder, and a session too new to have seen an empty path.
type queueMeter struct {
	delays      [7]time.Duration
	sampleCount int
}

// addSample takes the excess of a round trip over the least of its session.
func (m *queueMeter) addSample(delay time.Duration) {
	m.delays[m.sampleCount%len(m.delays)] = delay
	m.sampleCount++
}

func (m *queueMeter) getDelay() time.Duration {
	delays := m.delays
	slices.Sort(delays[:])
	return delays[len(delays)/2]
}
