package transport

import "time"

// A reader's downlink that is busy with other holders spreads every burst out to some 30 Mbit/s,
// so interval samples cannot measure a faster uplink. Above minHeadroomCapacity the uplink is
// instead judged by the delay that all sessions have in common. journal/download-scheduler.md has
// the measurements.
const (
	minHeadroomCapacity = 2.2e6
	headroomWindow      = 100 * time.Millisecond
	minHeadroomSamples  = 6
	// minHeadroomSessionAge gives a session time to see its path without a queue.
	minHeadroomSessionAge = 700 * time.Millisecond
	emptyQueueDelay       = 4 * time.Millisecond
	standingQueueDelay    = 15 * time.Millisecond
	headroomStep          = 1.15

	// A busy downlink delays a flow by at most its bytes at slowDownlinkRate, plus downlinkJitter.
	slowDownlinkRate = 4e6
	downlinkJitter   = 12 * time.Millisecond
)

// headroom collects the delays of one window.
type headroom struct {
	// validAt excludes packets that were sent before the last change could show.
	validAt, startAt instant
	sampleCount      int
	minDelay         time.Duration
	firstSession     sessionID
	hasTwoSessions   bool
}

// addSharedDelay raises the capacity of a busy uplink while some packets still meet no queue, and
// lowers it when all of them do.
func (u *uplink) addSharedDelay(now, sentAt instant, id sessionID, delay time.Duration) {
	h, m := &u.headroom, &u.model
	if m.capacity < minHeadroomCapacity || sentAt < h.validAt {
		return
	}
	if h.sampleCount == 0 || now > h.startAt+3*headroomWindow {
		*h = headroom{validAt: h.validAt, startAt: now, minDelay: delay, firstSession: id}
	}
	h.sampleCount, h.minDelay = h.sampleCount+1, min(h.minDelay, delay)
	h.hasTwoSessions = h.hasTwoSessions || id != h.firstSession
	if now < h.startAt+headroomWindow || h.sampleCount < minHeadroomSamples {
		return
	}
	h.sampleCount = 0
	switch utilization := u.meter.getRate(now) / m.capacity; {
	case utilization > 0.7 && h.minDelay < emptyQueueDelay:
		m.setCapacity(now, m.capacity*u.growth.getHeadroomStep(now, m.capacity))
		h.validAt = now + headroomWindow
	case utilization > 0.5 && h.minDelay > standingQueueDelay && h.hasTwoSessions:
		m.setCapacity(now, m.capacity/headroomStep)
		h.validAt = now + headroomWindow
	}
}

// discountSharedDownlink removes from s the stretch that busy downlinks explain, and reports
// whether any shortfall remains.
func (s *sample) discountSharedDownlink(v *interval) (isStillShort bool) {
	allowance := downlinkJitter + getDuration(v.sentBytes/len(v.flows), slowDownlinkRate)
	stretch := max(s.stretch-float64(allowance)/float64(v.getDuration()), 1)
	s.rate, s.stretch = min(s.rate*s.stretch/stretch, v.capacity), stretch
	s.isCollapse = s.isCollapse && s.rate < 0.6*s.sendRate
	return stretch > 1 || s.hasExcessLoss
}
