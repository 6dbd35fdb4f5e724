package transport

import (
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/carrierpool"
)

// A session on a WebSocket leaves congestion control to TCP. The estimators would take each stall behind a lost
// segment for a queue, and settle at a tenth of the link's rate (journal/tcp-fallback.md).
const (
	// Packets are paced at streamPacingGain times what TCP has lately delivered, which keeps TCP supplied
	// and the carrier's queue short.
	streamPacingGain = 1.5
	// streamDecayTime spans several stalls.
	streamDecayTime = 2 * time.Second
)

// streamPacing derives the rate of a session, or of all together, from what is acknowledged.
type streamPacing struct {
	delivery rateMeter
	// rate is 0 until the first ACK.
	rate float64
}

// applyAck overrides whatever target has concluded from the same ACK.
func (p *streamPacing) applyAck(now instant, ackedBytes int, target *estimator) {
	if idleTime := now - p.delivery.updatedAt; p.rate == 0 || idleTime > pathEstimateTTL {
		p.rate = slowUplinkRate
	} else {
		p.rate *= math.Exp(-idleTime.Seconds() / streamDecayTime.Seconds())
	}
	p.delivery.addBytes(now, ackedBytes)
	p.rate = max(p.rate, streamPacingGain*p.delivery.getRate(now), minCapacity)
	target.capacity = p.rate
	target.isMeasured = true
	target.drainUntil = 0
}

// paceByStream replaces the estimates of the session's path and of the uplink after an ACK of bulk data, if that path is a dialed WebSocket.
func (s *session) paceByStream(ackedBytes int) {
	pool := s.endpoint.GetActivePool()
	if pool == nil || pool.GetKind() != carrierpool.WebSocket || ackedBytes < baseDatagramSize {
		return
	}
	e := s.endpoint
	s.stream.applyAck(e.now, ackedBytes, &s.congestion.path)
	e.stream.applyAck(e.now, ackedBytes, &e.uplink.estimator)
}
