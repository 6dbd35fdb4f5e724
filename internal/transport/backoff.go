package transport

import (
	"math/rand/v2"
	"time"
)

// The constants are explained, with their measurements, in journal/retry-storms.md.
const (
	// A handshake within maxFastHandshake shows that its responder has no backlog. The dials that
	// are pending or start within fastHandshakeTTL of it attribute a missing response to packet loss.
	maxFastHandshake = 500 * time.Millisecond
	fastHandshakeTTL = time.Second
	// Other dials share retryBurstCount retransmissions, and one more per retryInterval.
	retryBurstCount = 3
	retryInterval   = 2 * time.Second

	// Beyond toleratedBusyCount busy datagrams, each suspends new dials for twice as long as the last.
	toleratedBusyCount = 2
	minBusyBackoff     = 250 * time.Millisecond
	maxBusyBackoff     = 2 * time.Second
	maxBusyCount       = toleratedBusyCount + 4
	// busyTTL is the time without a busy datagram after which the count restarts.
	busyTTL = 3 * maxBusyBackoff
	// maxBackoffWait bounds the backoff of one dial, which may be queued behind any number of dials to
	// busy peers.
	maxBackoffWait = ackTimeout
)

// dialBackoff keeps initiations from sustaining an overload of their responders. An initiation is
// 25 times as large as the busy datagram that refuses it, and waits in the same socket buffer as its
// own retransmissions.
type dialBackoff struct {
	// fastHandshakeAt is the end of the latest handshake that took at most maxFastHandshake.
	fastHandshakeAt instant
	retries         pacer
	// busyCount counts the busy datagrams up to busyAt. Each handshake subtracts 1.
	busyCount int
	busyAt    instant
	// answeredAt is the end of the latest call that was answered promptly.
	answeredAt instant
	// resumeAt is the earliest start of a new dial.
	resumeAt instant
}

func (b *dialBackoff) recordHandshake(now instant, roundTrip time.Duration) {
	b.busyCount = max(b.busyCount-1, 0)
	if roundTrip <= maxFastHandshake {
		b.fastHandshakeAt, b.resumeAt = now, 0
	}
}

// recordAnswer ends the backoff. All holders of a hot key may be busy, and a caller that has sessions with
// its caches completes no handshake that would.
func (b *dialBackoff) recordAnswer(now instant) {
	b.answeredAt = now
	b.busyCount = 0
	b.resumeAt = 0
}

// recordBusy ignores a dial that started at startAt if a call has been answered since.
func (b *dialBackoff) recordBusy(now, startAt instant, random *rand.Rand) {
	if startAt < b.answeredAt {
		return
	}
	if now-b.busyAt > busyTTL {
		b.busyCount = 0
	}
	b.busyCount, b.busyAt = min(b.busyCount+1, maxBusyCount), now
	b.suspendDials(now, random)
}

// isActive reports whether most recent dials were refused.
func (b *dialBackoff) isActive(now instant) bool {
	return b.busyCount > toleratedBusyCount && now-b.busyAt <= busyTTL
}

// suspendDials follows each busy datagram and each dial, so that dials start one at a time.
func (b *dialBackoff) suspendDials(now instant, random *rand.Rand) {
	if b.isActive(now) && now >= b.resumeAt {
		delay := min(minBusyBackoff<<(b.busyCount-toleratedBusyCount-1), maxBusyBackoff)
		b.resumeAt = now + delay/2 + time.Duration(random.Int64N(int64(delay)))
	}
}

// tryRetry reports whether a dial that started at startAt may retransmit, and charges the budget.
func (b *dialBackoff) tryRetry(now, startAt instant) bool {
	if b.isActive(now) {
		return false
	}
	if b.fastHandshakeAt > startAt-fastHandshakeTTL {
		return true
	}
	if b.retries.next-now > (retryBurstCount-1)*retryInterval {
		return false
	}
	b.retries.charge(now, retryInterval)
	return true
}
