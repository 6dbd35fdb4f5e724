package carrierpool

import (
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// Each consecutive failure at one address multiplies its backoff by 4.
	minBackoff, maxBackoff = 4 * time.Second, 256 * time.Second
	// outageBackoff applies while no carrier is open, since the caller's own link is then the likelier cause.
	outageBackoff   = time.Second
	maxFailureCount = 4096
)

type failure struct {
	err     error
	backoff time.Duration
	retryAt time.Time
}

// failureLog makes dials to an address fail at once for a while after one has failed.
type failureLog struct {
	failures *simplelru.LRU[netip.AddrPort, failure]
}

func newFailureLog() failureLog {
	failures, _ := simplelru.NewLRU[netip.AddrPort, failure](maxFailureCount, nil) // The size is positive.
	return failureLog{failures}
}

func (l failureLog) recordFailure(now time.Time, address netip.AddrPort, err error, isOutage bool) {
	next, _ := l.failures.Peek(address)
	next.err = err
	if isOutage {
		next.retryAt = now.Add(outageBackoff)
	} else {
		next.backoff = min(max(4*next.backoff, minBackoff), maxBackoff)
		next.retryAt = now.Add(next.backoff)
	}
	l.failures.Add(address, next)
}

func (l failureLog) recordSuccess(address netip.AddrPort) { l.failures.Remove(address) }

// findError returns the last failure at address while its backoff lasts, and nil otherwise.
func (l failureLog) findError(now time.Time, address netip.AddrPort) error {
	if last, _ := l.failures.Peek(address); now.Before(last.retryAt) {
		return last.err
	}
	return nil
}
