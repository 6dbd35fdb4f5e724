package transport

// reno is NewReno as in RFC 9002, section 7, without pacing.
type reno struct {
	window, slowStartThreshold int
	// ackedBytes counts towards the next increase in congestion avoidance.
	ackedBytes int
	recoveryAt instant
}

func newReno() *reno { return &reno{window: initialWindow, slowStartThreshold: maxNumber} }

func (r *reno) recordDelivery(now instant, p *sentPacket, isAcked bool) {
	switch {
	case p.sentAt < r.recoveryAt:
	case !isAcked:
		r.window = max(r.window/2, 2*maxDatagramSize)
		r.slowStartThreshold, r.recoveryAt = r.window, now
	case r.window < r.slowStartThreshold:
		r.window += p.getByteCount()
	default:
		if r.ackedBytes += p.getByteCount(); r.ackedBytes >= r.window {
			r.ackedBytes -= r.window
			r.window = min(r.window+maxDatagramSize, maxNumber)
		}
	}
}
