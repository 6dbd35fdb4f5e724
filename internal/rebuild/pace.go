package rebuild

import (
	"time"

	"golang.org/x/time/rate"
)

// These bound the probes of a node with up to maxSlowChunks chunks, whose number only lengthens a pass. journal/rebuild.md has the costs.
const (
	probeRate, massLossProbeRate rate.Limit = 0.2, 16
	// probeBurst lets a node with few lists finish its pass at once.
	probeBurst = 256
	// After rateHalvingTime of a mass loss the rate has halved. Its day then costs about 110,000 probes, not 1.4 million.
	rateHalvingTime = 30 * time.Minute
	// A pass over maxSlowChunks takes about a week.
	maxSlowChunks = 500_000
)

// computeMinRate returns the rate at which the pass of a node with chunkCount chunks takes no longer than that.
func computeMinRate(chunkCount int) rate.Limit {
	return probeRate * rate.Limit(chunkCount) / maxSlowChunks
}

// probePace computes the rate of a watcher's probes. The zero value is ready to use.
type probePace struct {
	// massLossStart is zero outside a mass loss.
	massLossStart time.Time
}

func (p *probePace) updateRate(isMassLoss bool, now time.Time) rate.Limit {
	if !isMassLoss {
		p.massLossStart = time.Time{}
		return probeRate
	}
	if p.massLossStart.IsZero() {
		p.massLossStart = now
	}
	return max(massLossProbeRate/rate.Limit(1+now.Sub(p.massLossStart).Seconds()/rateHalvingTime.Seconds()), probeRate)
}
