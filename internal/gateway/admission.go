package gateway

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
)

const (
	// memoryPerRequest is twice the read-ahead that a response may always hold, so half of the memory stays for
	// the cache and for fast clients.
	memoryPerRequest = 128 << 10
	// A response of more than maxShortSize bytes is a download. Downloads leave one in shortReserveDivisor of the requests
	// that fit the memory to other responses.
	maxShortSize        = 256 << 10
	shortReserveDivisor = 8
	// At a limit, a request that has had nothing to send for preemptionDelay yields to a new one.
	preemptionDelay = 5 * time.Second
	// Refused clients are told to return at maxRetryRate a second in all, because each costs a connection.
	maxRetryRate  = 1000
	maxRetryDelay = 20 * time.Second
)

var (
	errBusy       = errors.New("too many requests in progress")
	errClientBusy = fmt.Errorf("%w for one client", errBusy)
	errPreempted  = fmt.Errorf("%w: the request yielded to a new one after %v without data", download.ErrTimeout, preemptionDelay)
)

// CountAdmissibleRequests returns how many requests fit a resolver with memoryLimit bytes.
func CountAdmissibleRequests(memoryLimit int) int { return memoryLimit / memoryPerRequest }

// admission bounds the requests in progress: in total, for each client, and those that are downloads.
type admission struct {
	limit, clientLimit, downloadLimit int

	mutex                sync.Mutex // Guards the fields below, and those of every ticket.
	count, downloadCount int
	clientCounts         map[netip.Prefix]int
	waiting              list.List // Of each *ticket whose response has not started, oldest first.
}

// ticket is an admitted request.
type ticket struct {
	admission  *admission
	client     netip.Prefix
	admittedAt time.Time
	cancel     context.CancelCauseFunc

	waitingElement         *list.Element
	isDownload, isReleased bool
}

// newAdmission admits limit requests or, if that is zero, what fits memoryLimit.
func newAdmission(limit, clientLimit, memoryLimit int) *admission {
	a := &admission{limit: limit, clientLimit: clientLimit, downloadLimit: limit, clientCounts: map[netip.Prefix]int{}}
	if limit == 0 {
		a.limit = CountAdmissibleRequests(memoryLimit)
		a.downloadLimit = a.limit - a.limit/shortReserveDivisor
	}
	return a
}

// admit returns a ticket, which the caller must release, and a context that ends if the request is preempted.
func (a *admission) admit(ctx context.Context, remoteAddress string) (*ticket, context.Context, error) {
	t := &ticket{admission: a, client: identifyClient(remoteAddress), admittedAt: time.Now()}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if t.client.IsValid() && a.clientCounts[t.client] >= a.clientLimit && !a.preemptLocked(t.client) {
		return nil, nil, fmt.Errorf("%w: the limit is %d", errClientBusy, a.clientLimit)
	}
	if a.count >= a.limit && !a.preemptLocked(netip.Prefix{}) {
		return nil, nil, fmt.Errorf("%w: the gateway's limit is %d", errBusy, a.limit)
	}
	a.count++
	a.clientCounts[t.client]++
	ctx, t.cancel = context.WithCancelCause(ctx)
	t.waitingElement = a.waiting.PushBack(t)
	return t, ctx, nil
}

// preemptLocked ends the longest wait of client, or of anyone if that is the zero value, and reports whether there was one.
func (a *admission) preemptLocked(client netip.Prefix) bool {
	latestTime := time.Now().Add(-preemptionDelay)
	for element := a.waiting.Front(); element != nil; element = element.Next() {
		t := element.Value.(*ticket)
		if t.admittedAt.After(latestTime) {
			break
		}
		if !client.IsValid() || t.client == client {
			t.cancel(errPreempted)
			t.releaseLocked()
			return true
		}
	}
	return false
}

// beginDownload must precede a response of more than maxShortSize bytes. The request counts as a download only
// once its response starts, so those for unavailable content keep no other out.
func (t *ticket) beginDownload() error {
	a := t.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	t.isDownload = true
	return a.checkDownloadLimitLocked()
}

func (a *admission) checkDownloadLimitLocked() error {
	if a.downloadCount >= a.downloadLimit {
		return fmt.Errorf("%w: the gateway's limit is %d downloads", errBusy, a.downloadLimit)
	}
	return nil
}

// markStarted protects the request from preemption. It fails if the request is a download, and others have reached the limit meanwhile.
func (t *ticket) markStarted() error {
	a := t.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if t.isReleased {
		return errPreempted
	}
	if t.isDownload {
		if err := a.checkDownloadLimitLocked(); err != nil {
			return err
		}
		a.downloadCount++
	}
	a.waiting.Remove(t.waitingElement)
	t.waitingElement = nil
	return nil
}

func (t *ticket) release() {
	t.cancel(nil)
	t.admission.mutex.Lock()
	defer t.admission.mutex.Unlock()
	t.releaseLocked()
}

func (t *ticket) releaseLocked() {
	if t.isReleased {
		return
	}
	t.isReleased = true
	a := t.admission
	if t.waitingElement != nil {
		a.waiting.Remove(t.waitingElement)
	} else if t.isDownload {
		a.downloadCount--
	}
	a.count--
	if a.clientCounts[t.client]--; a.clientCounts[t.client] == 0 {
		delete(a.clientCounts, t.client)
	}
}

// retrySchedule spreads the retries of refused clients. The zero value is ready to use.
type retrySchedule struct {
	mutex sync.Mutex
	// lastRetryAt is the time that the latest refusal has named.
	lastRetryAt time.Time
}

// chooseDelaySeconds returns a value of Retry-After.
func (s *retrySchedule) chooseDelaySeconds() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := min(max(time.Until(s.lastRetryAt), 0)+time.Second/maxRetryRate, maxRetryDelay)
	s.lastRetryAt = time.Now().Add(delay)
	return int((delay + time.Second - 1) / time.Second)
}

// identifyClient returns the addresses of one subscriber, or the zero value for a local client.
func identifyClient(remoteAddress string) netip.Prefix {
	remote, err := netip.ParseAddrPort(remoteAddress)
	address := remote.Addr().Unmap()
	if err != nil || address.IsLoopback() {
		return netip.Prefix{}
	}
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}
