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
)

// overflowLimiter applies packet conservation to a session that loses far more than a lossy link explains.
// Each lost byte leaves its window, and each delivered one adds toleratedLosses. That bounds the lost bytes
// by one flight plus this share of the delivered ones, whatever drops them, and before any estimate follows.
type overflowLimiter struct {
	// excessLosses is the cumulative sum of the losses above toleratedLosses, in packets.
	excessLosses float64
	// rate is the window over the round trip, in bytes per second, or 0 while there is no limit.
	rate float64
}

func (l *overflowLimiter) isActive() bool { return l.rate > 0 }

func (l *overflowLimiter) getRate() float64 { return cmp.Or(l.rate, unlimitedRate) }

// resizeWindow takes the window to have at least four packets, however short rtt is.
func (l *overflowLimiter) resizeWindow(byteCount float64, rtt time.Duration) {
	l.rate = max(l.rate+byteCount/max(rtt.Seconds(), 4*maxDatagramSize/l.rate), minCapacity)
}

// addLoss takes a lost packet of size bytes from a session that is paced at pacingRate.
func (l *overflowLimiter) addLoss(size, bytesInFlight int, rtt time.Duration, pacingRate float64) {
	l.excessLosses = min(l.excessLosses+1, 2*maxExcessLosses)
	if l.excessLosses >= maxExcessLosses {
		flightRate := float64(max(bytesInFlight, initialWindow)) / rtt.Seconds()
		l.rate = min(cmp.Or(l.rate, flightRate), pacingRate)
	}
	if l.isActive() {
		l.resizeWindow(-float64(size), rtt)
	}
}

// addDelivery ends a limit that has grown beyond uplinkRate.
func (l *overflowLimiter) addDelivery(size int, rtt time.Duration, uplinkRate float64) {
	l.excessLosses = max(l.excessLosses-toleratedLosses, 0)
	if l.rate > uplinkRate {
		l.rate = 0
	} else if l.isActive() {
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
