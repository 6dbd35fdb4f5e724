package netem

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Mbit is one megabit per second, in the unit of Direction.Rate.
const Mbit = 1_000_000

const (
	maxMTU         = 1500
	ipOverhead     = 28 // IPv4 and UDP headers
	maxPayloadSize = maxMTU - ipOverhead

	defaultQueue        = 100 * time.Millisecond
	defaultBurstLength  = 5
	defaultReorderDelay = 10 * time.Millisecond
	defaultCubicRTT     = 50 * time.Millisecond
)

// Link is the access link of one host. The zero value is a perfect link. The one-way delay
// between two hosts is the sum of their Delay values and the delay between their regions.
type Link struct {
	Up, Down Direction
	// Region indexes Config.RegionDelays.
	Region int
	// Delay applies once in each direction.
	Delay time.Duration
	// Jitter adds a uniform delay in [0, Jitter) to sent datagrams and preserves their order.
	Jitter time.Duration
	// ReorderRatio of the sent datagrams take ReorderDelay (default 10 ms) longer.
	ReorderRatio float64
	ReorderDelay time.Duration
	// MTU in IP bytes, at most and by default 1,500. Larger datagrams vanish without ICMP.
	MTU int
	// Outage drops everything in both directions.
	Outage bool
}

// Direction is one half of a Link. Loss applies after the queue, so a lost datagram has used
// link capacity.
type Direction struct {
	// Rate is in IP bits per second. 0 is unlimited.
	Rate int64
	// Queue is the longest wait in the drop-tail queue. The default is 100 ms.
	Queue time.Duration
	// PolicerBurst, in bytes, replaces the queue with a token bucket when it is not 0.
	PolicerBurst int
	// Loss is the ratio of datagrams lost independently.
	Loss float64
	// BurstLoss is the ratio of datagrams lost in runs (Gilbert model) whose mean length is
	// BurstLength (default 5).
	BurstLoss   float64
	BurstLength float64
	// CrossRate is competing constant-rate traffic, in IP bits per second.
	CrossRate int64
	// CubicFlows is the number of competing bulk Cubic flows, whose round trip without
	// queueing is CubicRTT (default 50 ms).
	CubicFlows int
	CubicRTT   time.Duration
}

// NewLink returns a link such that two hosts that both have it, in one region, see the given
// round trip and the given end-to-end loss in each direction. Rates are in bits per second.
func NewLink(upRate, downRate int64, roundTrip time.Duration, endToEndLoss float64) Link {
	loss := SplitLoss(endToEndLoss)
	return Link{
		Up:    Direction{Rate: upRate, Loss: loss},
		Down:  Direction{Rate: downRate, Loss: loss},
		Delay: roundTrip / 4,
	}
}

// SplitLoss returns the Direction.Loss that gives endToEndLoss over an uplink and a downlink.
func SplitLoss(endToEndLoss float64) float64 {
	return 1 - math.Sqrt(1-endToEndLoss)
}

func (l Link) validate(regionCount int) error {
	switch {
	case l.Region < 0 || l.Region >= regionCount:
		return fmt.Errorf("link Region %d is outside [0, %d)", l.Region, regionCount)
	case l.MTU < 0 || l.MTU > maxMTU:
		return fmt.Errorf("link MTU %d is outside [0, %d]", l.MTU, maxMTU)
	case min(l.Delay, l.Jitter, l.ReorderDelay) < 0:
		return fmt.Errorf("link Delay %v, Jitter %v or ReorderDelay %v is negative", l.Delay, l.Jitter, l.ReorderDelay)
	case !isRatio(l.ReorderRatio):
		return fmt.Errorf("link ReorderRatio %v is outside [0, 1]", l.ReorderRatio)
	}
	if err := l.Up.validate(); err != nil {
		return fmt.Errorf("uplink: %w", err)
	}
	if err := l.Down.validate(); err != nil {
		return fmt.Errorf("downlink: %w", err)
	}
	return nil
}

func (d Direction) validate() error {
	switch {
	case min(d.Rate, d.CrossRate) < 0:
		return fmt.Errorf("negative Rate %d or CrossRate %d", d.Rate, d.CrossRate)
	case min(d.Queue, d.CubicRTT) < 0:
		return fmt.Errorf("negative Queue %v or CubicRTT %v", d.Queue, d.CubicRTT)
	case min(d.PolicerBurst, d.CubicFlows) < 0:
		return fmt.Errorf("negative PolicerBurst %d or CubicFlows %d", d.PolicerBurst, d.CubicFlows)
	case !isRatio(d.Loss) || !isRatio(d.BurstLoss):
		return fmt.Errorf("ratio Loss %v or BurstLoss %v is outside [0, 1]", d.Loss, d.BurstLoss)
	case d.BurstLength != 0 && d.BurstLength < 1:
		return fmt.Errorf("mean BurstLength %v is below 1", d.BurstLength)
	case d.Rate == 0 && (d.CubicFlows > 0 || d.CrossRate > 0):
		return errors.New("competing traffic needs a limited Rate")
	}
	return nil
}

func isRatio(value float64) bool { return value >= 0 && value <= 1 }
