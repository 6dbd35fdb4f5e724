package transport

// transientLoss lets a session ignore one flight's signs of a bottleneck, if its peer is known to have a fast downlink.
// Dozens of senders share that link, and when its queue overflows for a moment, each loses most of a flight. Pacing
// them by that flight would delay the download by several round trips, while the reader has already lowered its demand.
// A real bottleneck shows again in the next flight.
type transientLoss struct {
	// isPeerFast is set once the peer has asked for repair rows.
	isPeerFast bool
	// The outcomes of packets below endNumber are ignored. No further flight is, before nextAllowedAt.
	endNumber     int
	nextAllowedAt instant
}

// dismissBottleneck follows the first sign of a bottleneck on the session's path, and undoes it if it may be transient.
func (s *session) dismissBottleneck() {
	now, c := s.endpoint.now, &s.congestion
	if !c.transient.isPeerFast || now < c.transient.nextAllowedAt {
		return
	}
	c.transient.endNumber = s.recovery.nextNumber
	c.transient.nextAllowedAt = now + pathEstimateTTL
	c.overflow = overflowLimiter{}
	c.path.apply(now, evidence{kind: evidenceExpiry})
}
