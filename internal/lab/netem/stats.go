package netem

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// HostStats are the cumulative counters of a host. Sizes include IP and UDP headers.
type HostStats struct {
	// Sent counts everything given to Write, before any drop. Received counts what Read can return.
	SentBytes, SentPackets         int64
	ReceivedBytes, ReceivedPackets int64
	Up, Down                       DirectionStats
	// BlockedDrops are due to an outage, a partition or the drop hook.
	BlockedDrops int64
	MTUDrops     int64
	// NATFilterDrops had no mapping; NATTableDrops needed one while the table was full.
	NATFilterDrops, NATTableDrops int64
	PeakNATMappings               int
}

// DirectionStats are the counters of one Direction. Only CubicBytes includes competing traffic.
type DirectionStats struct {
	QueueDrops, LossDrops int64
	// CubicBytes is the sum of the IP bytes that the competing Cubic flows delivered.
	CubicBytes int64
	QueueDelay Histogram
}

// Stats are the cumulative counters of a Network, closed hosts included.
type Stats struct {
	// SentBytes and SentPackets are the sums of the same fields of HostStats.
	SentBytes, SentPackets int64
	// UnroutablePackets had an unknown destination, a closed host included.
	UnroutablePackets int64
	// UnderlayDrops counts real datagrams that the kernel dropped or that were malformed, and
	// OverflowPackets the datagrams that a host did not read in time. Both are drops outside the
	// emulated links: they measure the machine.
	UnderlayDrops, OverflowPackets int64
	// StalePackets were over 250 ms late, which is normal only after the process was paused.
	// They are in neither Lateness nor OverflowPackets.
	StalePackets int64
	// Lateness is the time from the end of a datagram's emulated path to its delivery.
	Lateness Histogram
}

// Histogram counts durations in logarithmic buckets with a relative error of at most 3%, or
// 16 µs. The zero value is empty.
type Histogram []int64

const (
	histogramUnit = 16 * time.Microsecond
	mantissaBits  = 4
)

// Record adds one sample.
func (h *Histogram) Record(value time.Duration) {
	units := uint64(max(value, 0) / histogramUnit)
	shift := max(bits.Len64(units)-mantissaBits-1, 0)
	index := shift<<mantissaBits + int(units>>shift)
	h.grow(index + 1)
	(*h)[index]++
}

func (h *Histogram) grow(length int) {
	if length > len(*h) {
		*h = append(*h, make([]int64, length-len(*h))...)
	}
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	h.grow(len(other))
	for index, count := range other {
		(*h)[index] += count
	}
}

// Subtract returns the samples recorded since earlier, a previous snapshot of h.
func (h Histogram) Subtract(earlier Histogram) Histogram {
	result := slices.Clone(h)
	for index, count := range earlier {
		result[index] -= count
	}
	return result
}

// GetPercentile returns the nearest-rank percentile for a ratio in (0, 1], or 0 without samples.
func (h Histogram) GetPercentile(ratio float64) time.Duration {
	var total int64
	for _, count := range h {
		total += count
	}
	rank := int64(math.Ceil(ratio * float64(total)))
	for index, count := range h {
		if rank -= count; rank <= 0 {
			shift := max(index>>mantissaBits-1, 0)
			lowerBound := (index - shift<<mantissaBits) << shift
			return time.Duration(lowerBound+1<<shift/2) * histogramUnit
		}
	}
	return 0
}
