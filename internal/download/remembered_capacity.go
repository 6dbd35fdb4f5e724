package download

import "slices"

// SetRememberedCapacity takes the result of an earlier process's GetCapacity, before the first fetch.
// It is only a hint, so any value is safe.
func (d *Downloader) SetRememberedCapacity(bytesPerSecond int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytesPerSecond >= minCapacity {
		d.engine.downlink.rampUp.rememberedRate = float64(bytesPerSecond)
	}
}

// GetCapacity returns the downlink's capacity in payload bytes per second, or 0 if the fetches so far say
// nothing new about it.
func (d *Downloader) GetCapacity() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int64(d.engine.downlink.getLearnedCapacity())
}

// getLearnedCapacity returns a lower bound only after a long transfer, and only if it exceeds the remembered capacity.
func (d *downlink) getLearnedCapacity() float64 {
	switch {
	case d.congestedCount > 0:
		return min(d.capacity, slices.Max(d.provenRates[:]))
	case d.rampUp.isLinkMeasured():
		return d.capacity
	case d.sustainedRate > 0 && (d.rampUp.isOver || d.capacity > d.rampUp.rememberedRate):
		return d.capacity
	}
	return 0
}
