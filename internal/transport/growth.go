package transport

import "time"

// journal/transport-congestion-control.md has the measurements of these constants.
const (
	growthEpoch = 50 * time.Millisecond
	// maxQueueGrowth starts a drain, of overdrainFactor times the growth: what remained would be unseen.
	maxQueueGrowth  = 20 * time.Millisecond
	overdrainFactor = 1.5
	// For limitLifetime after a drain, the capacity approaches the rate that caused it by fineHeadroomStep.
	limitLifetime    = 2 * time.Second
	fineHeadroomStep = 1.04
)

// queueGrowth estimates the uplink's queue from how the delays of all sessions change. The delays
// themselves cannot show it: a new session takes the queue that it finds for its base delay.
// Changes at the readers' downlinks are independent of each other, and average out.
type queueGrowth struct {
	// delay is the sum of the mean changes since the last drain, and never negative.
	delay time.Duration
	// The changes of the current epoch, one for each session; lastTrend is the latest one's.
	lastTrend   *delayTrend
	epochEndAt  instant
	changeSum   time.Duration
	changeCount int
	// validAt excludes packets that were sent before the end of the last drain.
	validAt instant
	// limit is the capacity at which the queue last grew, at limitAt.
	limit   float64
	limitAt instant
}

// delayTrend holds a session's least one-way delay in its current and its previous epoch.
type delayTrend struct {
	startAt           instant
	current, previous time.Duration
	hasPrevious       bool
}

// addSample returns the change of the delay when sentAt begins a new epoch.
func (t *delayTrend) addSample(sentAt, validAt instant, delay time.Duration) (change time.Duration, hasChange bool) {
	switch {
	case t.startAt < validAt || sentAt > t.startAt+4*growthEpoch:
		*t = delayTrend{startAt: sentAt, current: delay}
	case sentAt < t.startAt+growthEpoch:
		t.current = min(t.current, delay)
	default:
		change, hasChange = t.current-t.previous, t.hasPrevious
		*t = delayTrend{startAt: sentAt, current: delay, previous: t.current, hasPrevious: true}
	}
	return change, hasChange
}

// getHeadroomStep returns the factor by which a capacity that shows no queue may rise.
func (g *queueGrowth) getHeadroomStep(now instant, capacity float64) float64 {
	switch {
	case g.delay > maxQueueGrowth*2/5:
		return 1
	case now < g.limitAt+limitLifetime && capacity > 0.75*g.limit:
		return fineHeadroomStep
	}
	return headroomStep
}

// addDelayTrend takes a session's one-way delay, and drains the uplink's queue once it has grown.
func (u *uplink) addDelayTrend(now, sentAt instant, trend *delayTrend, oneWay time.Duration) {
	g, m := &u.growth, &u.model
	if sentAt < g.validAt {
		return
	}
	if change, hasChange := trend.addSample(sentAt, g.validAt, oneWay); hasChange && trend != g.lastTrend {
		g.changeSum, g.changeCount, g.lastTrend = g.changeSum+change, g.changeCount+1, trend
	}
	if now < g.epochEndAt {
		return
	}
	utilization := u.meter.getRate(now) / m.capacity
	// One session cannot tell the uplink from its own path.
	if g.changeCount >= 2 {
		g.delay = max(g.delay+g.changeSum/time.Duration(g.changeCount), 0)
	}
	if utilization < 0.5 {
		g.delay = 0
	}
	g.epochEndAt, g.changeSum, g.changeCount, g.lastTrend = now+growthEpoch, 0, 0, nil
	if g.delay < maxQueueGrowth {
		return
	}
	m.drainUntil = max(m.drainUntil, now+min(time.Duration(overdrainFactor*float64(g.delay)/(1-drainGain)), maxDrainDuration))
	m.delayValidAt, u.headroom.validAt = m.drainUntil, m.drainUntil
	if m.capacity >= minHeadroomCapacity && utilization > 0.75 {
		g.limit, g.limitAt = m.capacity, now
		m.setCapacity(now, m.capacity/headroomStep)
	}
	g.delay, g.validAt = 0, m.drainUntil
}
