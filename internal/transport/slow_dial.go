package transport

import (
	"slices"
	"time"
)

const (
	// maxHandshakeTime bounds a dial, and an unvalidated session, on a path of any RTT.
	maxHandshakeTime = 25 * time.Second
	// maxExpiredDials bounds the failed dials whose late responses are recognized.
	maxExpiredDials = 64
	// expiredDialTTL is how long the RTT of a late response applies to its peer.
	expiredDialTTL = 2 * time.Minute
	// slowRetryInterval repeats an initiation often enough to keep the responder's session.
	slowRetryInterval = ackTimeout / 2
)

// expiredDial is a dial that got no response in time. A dead peer and a path whose RTT exceeds ackTimeout
// look the same until then, so only a late response lengthens the next dials.
type expiredDial struct {
	id   sessionID
	key  [32]byte
	dial *dialState
	// roundTrip is 0 until the response arrives.
	roundTrip time.Duration
}

// getDialLimit returns how long a dial to key may take: longer than ackTimeout only if the peer, or each
// of the latest handshakes, has needed that.
func (d *dialer) getDialLimit(now instant, key [32]byte) time.Duration {
	roundTrip := slices.Min(d.roundTrips[:])
	for _, expired := range d.expired {
		if expired.roundTrip > 0 && expired.key == key && now < expired.dial.queuedAt+expiredDialTTL {
			roundTrip = max(roundTrip, expired.roundTrip)
		}
	}
	return min(max(ackTimeout, 2*roundTrip), maxHandshakeTime)
}

// recordExpiry forgets the oldest dial without a response first, so that dead peers do not displace a slow one.
func (d *dialer) recordExpiry(now instant, s *session) {
	d.expired = slices.DeleteFunc(d.expired, func(expired *expiredDial) bool {
		age := now - expired.dial.queuedAt
		return age > expiredDialTTL || expired.roundTrip == 0 && age > 2*maxHandshakeTime
	})
	if len(d.expired) == maxExpiredDials {
		index := max(slices.IndexFunc(d.expired, func(expired *expiredDial) bool { return expired.roundTrip == 0 }), 0)
		d.expired = slices.Delete(d.expired, index, index+1)
	}
	d.expired = append(d.expired, &expiredDial{id: s.localID, key: s.key, dial: s.dial})
}

// receiveLateResponse takes the RTT from the Noise message of a response to an expired dial, if it is authentic.
func (e *Endpoint) receiveLateResponse(header handshakeHeader, message []byte, receivedAt instant) {
	index := slices.IndexFunc(e.dialer.expired, func(expired *expiredDial) bool {
		return expired.id == header.initiatorID && expired.roundTrip == 0 && int(header.attempt) < len(expired.dial.attemptTimes)
	})
	if index < 0 {
		return
	}
	expired := e.dialer.expired[index]
	var err error
	e.runUnlocked(func() { _, _, _, err = expired.dial.handshake.ReadMessage(nil, message) })
	if err == nil {
		expired.roundTrip = max(receivedAt-expired.dial.attemptTimes[header.attempt], 1)
		e.dialer.recordRoundTrip(expired.roundTrip)
	}
}
