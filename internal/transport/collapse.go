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

// heavyLossDetector collects the fates of the packets of all sessions in one window.
type heavyLossDetector struct {
	startAt instant
	// total counts full packets, since a queue that drops them may still take small ones. worst is
	// the count of the session with the most losses.
	total, worst lossCount
	ackedBytes   int
	// lossyCount is the number of consecutive earlier windows with heavy loss, and bestRate the
	// highest delivered rate among them.
	lossyCount int
	bestRate   float64
}

// detectHeavyLoss takes the fate of p, and lowers the capacity to the delivered rate if heavy loss
// persists in several sessions.
func (u *uplink) detectHeavyLoss(now instant, p *sentPacket, losses *sessionLosses, isAcked bool) {
	d, m := &u.heavyLoss, &u.model
	if now > d.startAt+4*heavyLossWindow {
		*d = heavyLossDetector{startAt: now}
	}
	if losses.startAt != d.startAt {
		*losses = sessionLosses{startAt: d.startAt}
	}
	if isAcked {
		d.ackedBytes += p.size
	}
	if p.size < baseDatagramSize {
		return
	}
	d.total.addPacket(isAcked)
	if losses.addPacket(isAcked); losses.lostCount >= d.worst.lostCount {
		d.worst = losses.lossCount
	}
	if now < d.startAt+heavyLossWindow || d.total.packetCount < minHeavyLossPackets {
		return
	}
	others := lossCount{d.total.packetCount - d.worst.packetCount, d.total.lostCount - d.worst.lostCount}
	next := heavyLossDetector{startAt: now}
	if others.exceedsChance(heavyLossRatio, 0, 2) {
		next.lossyCount = d.lossyCount + 1
		next.bestRate = max(d.bestRate, float64(d.ackedBytes)/(now-d.startAt).Seconds()/(1-m.randomLoss))
	}
	if *d = next; d.lossyCount == heavyLossWindowCount {
		if d.bestRate < m.capacity {
			m.collapseTo(now, d.bestRate)
		}
		d.lossyCount, d.bestRate = 0, 0
	}
}
