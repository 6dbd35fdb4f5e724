package transport

import (
	"math"
	"time"
)

// Behind busy readers, the losses of one interval are mostly chance or one reader's full queue. The
// uplink's own queue overflows only if they last, and affect more than one session.
// journal/link-estimates.md has the measurements.
const (
	overflowWindow     = 200 * time.Millisecond
	minOverflowPackets = 40
	// overflowWindowCount consecutive windows with excess loss lower the capacity.
	overflowWindowCount = 2
)

// lossCount counts the packets whose fate is known.
type lossCount struct{ packetCount, lostCount int }

func (c *lossCount) addPacket(isAcked bool) {
	if c.packetCount++; !isAcked {
		c.lostCount++
	}
}

// exceedsChance reports whether the losses exceed those of randomLoss by deviationCount standard
// deviations plus margin packets.
func (c lossCount) exceedsChance(randomLoss, deviationCount, margin float64) bool {
	expected := float64(c.packetCount) * randomLoss
	return float64(c.lostCount) > expected+deviationCount*math.Sqrt(expected)+margin
}

// sessionLosses is one session's part of the window that began at startAt.
type sessionLosses struct {
	lossCount
	startAt instant
}

// lossWindow collects the fates of the packets of all sessions in one window.
type lossWindow struct {
	startAt    instant
	total      lossCount
	ackedBytes int
	// worst is the count of the session with the most losses.
	worst lossCount
	// lossyCount is the number of consecutive earlier windows with excess loss.
	lossyCount int
}

// addPacket counts a packet of the session that losses belongs to.
func (w *lossWindow) addPacket(losses *sessionLosses, isAcked bool) {
	if losses.startAt != w.startAt {
		*losses = sessionLosses{startAt: w.startAt}
	}
	w.total.addPacket(isAcked)
	if losses.addPacket(isAcked); losses.lostCount >= w.worst.lostCount {
		w.worst = losses.lossCount
	}
}

// getOtherSessions leaves out the session with the most losses, whose own path may cause them.
func (w *lossWindow) getOtherSessions() lossCount {
	return lossCount{w.total.packetCount - w.worst.packetCount, w.total.lostCount - w.worst.lostCount}
}

func (w *lossWindow) getDeliveredRate(now instant, randomLoss float64) float64 {
	return float64(w.ackedBytes) / (now - w.startAt).Seconds() / (1 - randomLoss)
}

// addSharedDelivery takes the fate of p, and lowers the capacity towards the delivered rate if the
// uplink's queue overflows.
func (u *uplink) addSharedDelivery(now instant, p *sentPacket, losses *sessionLosses, isAcked bool) {
	d, m := &u.overflow, &u.model
	if now > d.startAt+10*overflowWindow {
		*d = lossWindow{startAt: now}
	}
	d.addPacket(losses, isAcked)
	if isAcked {
		d.ackedBytes += p.size
	}
	if now < d.startAt+overflowWindow || d.total.packetCount < minOverflowPackets {
		return
	}
	deliveredRate := d.getDeliveredRate(now, m.randomLoss)
	lossyCount := 0
	if d.getOtherSessions().exceedsChance(m.randomLoss, 2, 0.5) {
		lossyCount = d.lossyCount + 1
	}
	if lossyCount == overflowWindowCount {
		m.setCapacity(now, min(max(deliveredRate, collapseOverflowFactor*m.capacity), m.capacity/headroomStep))
		lossyCount = 0
	}
	*d = lossWindow{startAt: now, lossyCount: lossyCount}
}
