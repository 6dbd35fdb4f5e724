package transport

import (
	"cmp"
	"time"
)

const (
	// toleratedLosses is the number of packets that a session may lose for each one delivered.
	toleratedLosses = 0.25
	// From maxExcessLosses packets beyond that on, the losses are no longer chance.
	maxExcessLosses = 5
	// A session may save up maxLossCredit packets, so that one outage is left to the estimators.
	maxLossCredit = 2000
)

// overflowLimiter applies packet conservation to a session that loses far more than a lossy link explains.
// Each lost byte leaves its window, and each delivered one adds toleratedLosses. That bounds the lost bytes
// by one flight plus this share of the delivered ones, whatever drops them, and before any estimate follows.
type overflowLimiter struct {
	// excessLosses is the cumulative sum of the losses above toleratedLosses, in packets.
	excessLosses float64
	// rate is the window over the round trip, in bytes per second, or 0 while there is no limit.
	rate       float64
	deliveries rateMeter
	// cleanWindowCount windows have arrived since the losses were last in excess.
	cleanWindowCount float64
}

func (l *overflowLimiter) isActive() bool { return l.rate > 0 }

func (l *overflowLimiter) getRate() float64 { return cmp.Or(l.rate, unlimitedRate) }

// getWindow returns at least four packets, however short rtt is.
func (l *overflowLimiter) getWindow(rtt time.Duration) float64 {
	return max(l.rate*rtt.Seconds(), 4*maxDatagramSize)
}

func (l *overflowLimiter) resizeWindow(byteCount float64, rtt time.Duration) {
	l.rate = max(l.rate*(1+byteCount/l.getWindow(rtt)), minCapacity)
}

// addLoss takes a lost packet of size bytes from a session that is paced at pacingRate.
func (l *overflowLimiter) addLoss(now instant, size int, r *recovery, pacingRate float64) {
	l.excessLosses = min(l.excessLosses+1, 2*maxExcessLosses)
	if l.excessLosses >= maxExcessLosses {
		flightRate := float64(max(r.bytesInFlight, initialWindow)) / r.rtt.smoothed.Seconds()
		l.rate = min(cmp.Or(l.rate, flightRate), pacingRate)
		l.cleanWindowCount = 0
	}
	if l.excessLosses > 0 && l.rate > l.deliveries.getRate(now) {
		l.resizeWindow(-float64(size), r.rtt.smoothed)
	}
}

// addDelivery takes count packets of size bytes in all. It ends a limit that has grown beyond uplinkRate.
func (l *overflowLimiter) addDelivery(now instant, count, size int, rtt time.Duration, uplinkRate float64) {
	l.excessLosses = max(l.excessLosses-toleratedLosses*float64(count), -maxLossCredit)
	l.deliveries.addBytes(now, size)
	l.cleanWindowCount += float64(size) / l.getWindow(rtt)
	switch {
	case !l.isActive() || l.rate > uplinkRate:
		l.rate = 0
	case l.cleanWindowCount > 3:
		l.resizeWindow(float64(size), rtt) // The cause has passed, so the window doubles in each round trip.
	default:
		l.resizeWindow(toleratedLosses*float64(size), rtt)
	}
}

// raiseLimit takes a rate that the peer, which sees all of its senders, has room for. While the losses
// last, that would void the bound.
func (l *overflowLimiter) raiseLimit(rate float64) {
	if l.isActive() && l.excessLosses < maxExcessLosses-1 {
		l.rate = max(l.rate, rate)
	}
}
