package transport

import "time"

// If the uplink drops most of what is sent, few intervals yield a sample, and sessions take their
// losses for an outage. journal/retry-storms.md has the measurements.
const (
	heavyLossWindow = 300 * time.Millisecond
	// heavyLossWindowCount consecutive windows outlast the losses that the end of an outage reveals.
	heavyLossWindowCount = 3
	heavyLossRatio       = 0.35
	minHeavyLossPackets  = 24
)

// heavyLossDetector counts only full packets, since a queue that drops them may still take small ones.
type heavyLossDetector struct {
	lossWindow
	// bestRate is the highest delivered rate among the earlier windows with heavy loss.
	bestRate float64
}

// detectHeavyLoss takes the fate of p, and lowers the capacity to the delivered rate if heavy loss
// persists in several sessions.
func (u *uplink) detectHeavyLoss(now instant, p *sentPacket, losses *sessionLosses, isAcked bool) {
	d, m := &u.heavyLoss, &u.model
	if now > d.startAt+4*heavyLossWindow {
		*d = heavyLossDetector{lossWindow: lossWindow{startAt: now}}
	}
	if isAcked {
		d.ackedBytes += p.size
	}
	if p.size < baseDatagramSize {
		return
	}
	d.addPacket(losses, isAcked)
	if now < d.startAt+heavyLossWindow || d.total.packetCount < minHeavyLossPackets {
		return
	}
	next := heavyLossDetector{lossWindow: lossWindow{startAt: now}}
	if d.getOtherSessions().exceedsChance(heavyLossRatio, 0, 2) {
		next.lossyCount = d.lossyCount + 1
		next.bestRate = max(d.bestRate, d.getDeliveredRate(now, m.randomLoss))
	}
	if *d = next; d.lossyCount == heavyLossWindowCount {
		if d.bestRate < m.capacity {
			m.collapseTo(now, d.bestRate)
		}
		d.lossyCount, d.bestRate = 0, 0
	}
}
