package download

import "time"

const (
	// lagDelay lets the holders answer before their rates are judged.
	lagDelay = 500 * time.Millisecond
	// A fetch lags if its holders need over lagRatio of the stream's time, and over minLagTime.
	lagRatio   = 0.6
	minLagTime = 700 * time.Millisecond
	// A holder is scarce if it has under scarceRatio of the spare uplink of the chunk's best holder,
	// and under scarceRate.
	scarceRatio = 0.3
	scarceRate  = 6e6 / 8
)

// reviewLag decides whether the holders of f threaten to delay its stream, which needs streamTime
// seconds on the downlink. A lagging fetch uses every holder, whatever that costs.
func (f *fetch) reviewLag(now time.Time, streamTime float64) {
	if f.assembly != nil && now.Sub(f.trace.Start) > lagDelay {
		f.isLagging = f.estimateHolderTime() > max(lagRatio*streamTime, minLagTime.Seconds()) && !f.downloader.downlink.isShortOfCPU()
	}
}

// isDeferrable reports whether a rejection would cost the stream nothing, since it has other chunks
// to fetch and this one has time.
func (f *fetch) isDeferrable() bool {
	return !f.isLagging && !f.isCopy && len(f.stream.fetches) > 1 && f.assembly != nil && f.assembly.size >= minCriticalSize
}

// getMinSpareRate returns the spare uplink below which a holder is not asked. A slow uplink is all
// that some other chunk has, so it is left to the readers of that chunk.
func (f *fetch) getMinSpareRate(now time.Time) float64 {
	bestRate := 0.0
	for _, s := range f.sources {
		if !f.isLagging && s.peer.spareRate > bestRate && s.contact.Via == nil && f.canServe(s, now) && !f.isStalled(s) {
			bestRate = s.peer.spareRate
		}
	}
	return min(scarceRatio*bestRate, scarceRate)
}
