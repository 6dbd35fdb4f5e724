package carrierpool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// DefaultMaxCount leaves most of Chromium's 500 connections to closed ones that await the garbage collector.
	DefaultMaxCount = 128
	// dialTimeout covers four round trips of 600 ms, and two lost packets.
	dialTimeout = 8 * time.Second
	// idleTimeout ends a carrier before its node does, so that no request meets one that is closing.
	idleTimeout = carrier.IdleTimeout * 3 / 4
	// minEvictionAge is the time without input after which a carrier may make room for another.
	minEvictionAge = time.Second
	// A carrier that its node ends within minLifetime counts as a failed dial, so it is not reopened in a loop.
	minLifetime = 2 * time.Second
	// minUnresponsiveAge is the time without input after which an unresponsive peer shows a broken carrier.
	minUnresponsiveAge = 4 * time.Second
)

var (
	// ErrNoCarrier means that the node offers no carrier of the pool's kind, or that a dial has failed. It
	// does not show that the node is down.
	ErrNoCarrier = errors.New("no carrier reaches the node")
	// ErrFull means that Config.MaxCount carriers are opening or in use.
	ErrFull = errors.New("all carriers are in use")
)

// Config holds the parameters of New.
type Config struct {
	Dialer Dialer
	Kind   Kind
	// MaxCount bounds the carriers that are open or opening. 0 selects DefaultMaxCount.
	MaxCount int
}

// Stats are a pool's counters since its start.
type Stats struct {
	// OpenCount is the present number of open carriers.
	OpenCount               int
	DialCount, FailureCount int
	// LastError is that of the latest failed dial.
	LastError error
}

// Pool is a udp.Conn that reaches the addresses to which Open has opened a carrier. It drops datagrams to
// others, and queues none while a carrier opens: its observer sends what is current at that time.
type Pool struct {
	config Config
	inbox  inbox
	ctx    context.Context
	cancel context.CancelFunc
	// workers run the dials and the calls of observer.
	workers sync.WaitGroup

	// mutex guards the fields below, and those of every link.
	mutex    sync.Mutex
	links    map[netip.AddrPort]*link
	failures failureLog
	observer func(netip.AddrPort)
	stats    Stats
	// setupTime is the smoothed duration of successful dials.
	setupTime time.Duration
}

// link is a carrier that is open or opening. It has ended once it is no longer in Pool.links.
type link struct {
	pool       *Pool
	address    netip.AddrPort
	cancelDial context.CancelFunc
	// dialEnded is closed when the dial has succeeded or failed.
	dialEnded chan struct{}
	// carrier and idleTimer are nil while the link is opening.
	carrier              Carrier
	idleTimer            *time.Timer
	openedAt, receivedAt time.Time
}

// New returns a pool without carriers.
func New(config Config) *Pool {
	config.MaxCount = cmp.Or(config.MaxCount, DefaultMaxCount)
	p := &Pool{config: config, links: make(map[netip.AddrPort]*link), failures: newFailureLog(), observer: func(netip.AddrPort) {}}
	p.inbox.hasInput.L = &p.inbox.mutex
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// SetObserver sets the function that is called, on a goroutine of its own, after a carrier has opened, failed or closed.
func (p *Pool) SetObserver(observer func(address netip.AddrPort)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.observer = observer
}

// GetKind returns Config.Kind.
func (p *Pool) GetKind() Kind { return p.config.Kind }

// GetStats returns the pool's counters.
func (p *Pool) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stats
}

// EstimateSetupTime returns how long a datagram to address would wait for its carrier.
func (p *Pool) EstimateSetupTime(address netip.AddrPort) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.links[address].isOpen() {
		return 0
	}
	return p.setupTime
}

// CanReach reports whether target has a carrier, or Open would dial one.
func (p *Pool) CanReach(target Target) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.links[target.Address] != nil || p.checkTarget(target) == nil
}

// Open reports whether a carrier to target is open. If it returns neither that nor an error, one is
// opening, and the observer will be called.
func (p *Pool) Open(target Target) (isOpen bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l, err := p.ensureLink(target)
	return l.isOpen(), err
}

// WaitUntilOpen is Open for a caller that can block.
func (p *Pool) WaitUntilOpen(ctx context.Context, target Target) error {
	p.mutex.Lock()
	l, err := p.ensureLink(target)
	p.mutex.Unlock()
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.dialEnded:
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.isOpen() && p.links[target.Address] == l {
		return nil
	}
	return cmp.Or(p.failures.findError(time.Now(), target.Address), ErrNoCarrier)
}

func (l *link) isOpen() bool { return l != nil && l.carrier != nil }

func (p *Pool) checkTarget(target Target) error {
	if !p.config.Kind.IsOfferedBy(target.Carriers) {
		return ErrNoCarrier
	}
	return p.failures.findError(time.Now(), target.Address)
}

func (p *Pool) ensureLink(target Target) (*link, error) {
	if p.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	if l := p.links[target.Address]; l != nil {
		return l, nil
	}
	if err := p.checkTarget(target); err != nil {
		return nil, err
	}
	if len(p.links) >= p.config.MaxCount && !p.evictIdlest() {
		return nil, ErrFull
	}
	ctx, cancel := context.WithTimeout(p.ctx, dialTimeout)
	l := &link{pool: p, address: target.Address, cancelDial: cancel, dialEnded: make(chan struct{})}
	p.links[l.address] = l
	p.stats.DialCount++
	p.workers.Go(func() { l.dial(ctx, target.Carriers) })
	return l, nil
}

// evictIdlest reports whether it has closed a carrier.
func (p *Pool) evictIdlest() bool {
	var idlest *link
	for _, l := range p.links {
		if l.isOpen() && (idlest == nil || l.receivedAt.Before(idlest.receivedAt)) {
			idlest = l
		}
	}
	if idlest == nil || time.Since(idlest.receivedAt) < minEvictionAge {
		return false
	}
	idlest.end(nil)
	return true
}

func (l *link) dial(ctx context.Context, carriers identity.Carriers) {
	p, startTime := l.pool, time.Now()
	defer close(l.dialEnded)
	opened, err := p.config.Dialer.Dial(ctx, Target{l.address, carriers}, l)
	l.cancelDial()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case err != nil:
		l.end(err)
	case p.links[l.address] != l:
		_ = opened.Close() // The link has ended meanwhile.
	default:
		l.carrier = opened
		l.openedAt = time.Now()
		l.receivedAt = l.openedAt
		l.idleTimer = time.AfterFunc(idleTimeout, l.endIfIdle)
		p.stats.OpenCount++
		p.recordSetupTime(l.openedAt.Sub(startTime))
		p.notifyObserver(l.address)
	}
}

// recordSetupTime limits each sample, since a lost packet adds a second to a dial.
func (p *Pool) recordSetupTime(sample time.Duration) {
	if p.setupTime == 0 {
		p.setupTime = sample
	}
	p.setupTime += (min(sample, 2*p.setupTime) - p.setupTime) / 8
}

func (p *Pool) notifyObserver(address netip.AddrPort) {
	if observer := p.observer; p.ctx.Err() == nil {
		p.workers.Go(func() { observer(address) })
	}
}

// end removes the link, unless it has ended before. A dialErr starts a backoff.
func (l *link) end(dialErr error) {
	p := l.pool
	if p.links[l.address] != l {
		return
	}
	delete(p.links, l.address)
	l.cancelDial()
	if l.isOpen() {
		p.stats.OpenCount--
		l.idleTimer.Stop()
		_ = l.carrier.Close() // Nothing that it has queued is needed.
	}
	if dialErr != nil {
		p.stats.FailureCount++
		p.stats.LastError = dialErr
		p.failures.recordFailure(time.Now(), l.address, fmt.Errorf("%w: %s", ErrNoCarrier, dialErr.Error()), p.stats.OpenCount == 0)
	} else if l.isOpen() {
		p.failures.recordSuccess(l.address)
	}
	p.notifyObserver(l.address)
}

func (l *link) endIfIdle() {
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if remaining := idleTimeout - time.Since(l.receivedAt); remaining > 0 && p.links[l.address] == l {
		l.idleTimer.Reset(remaining)
	} else {
		l.end(nil)
	}
}

// Deliver implements Receiver.
func (l *link) Deliver(datagram []byte, receivedAt time.Time) {
	l.pool.mutex.Lock()
	l.receivedAt = time.Now()
	l.pool.mutex.Unlock()
	l.pool.inbox.add(l.address, datagram, receivedAt)
}

// Fail implements Receiver.
func (l *link) Fail(err error) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.isOpen() && time.Since(l.openedAt) >= minLifetime {
		l.end(nil)
	} else {
		l.end(fmt.Errorf("%v closed a new carrier: %w", l.address, cmp.Or(err, net.ErrClosed)))
	}
}

// ReportUnresponsive closes the carrier to address unless it has had input lately. A carrier gets no
// error if its node's host vanishes, or if the caller changes networks.
func (p *Pool) ReportUnresponsive(address netip.AddrPort) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l := p.links[address]; l.isOpen() && time.Since(l.receivedAt) >= minUnresponsiveAge {
		l.end(nil)
	}
}

// CloseCarriers ends every carrier and dial. The pool stays usable.
func (p *Pool) CloseCarriers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, l := range p.links {
		l.end(nil)
	}
}

// Read implements udp.Conn.
func (p *Pool) Read() ([]udp.Train, error) { return p.inbox.read() }

// Write implements udp.Conn.
func (p *Pool) Write(trains []udp.Train) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return net.ErrClosed
	}
	for _, train := range trains {
		if l := p.links[train.Address]; l.isOpen() {
			for datagram := range slices.Chunk(train.Data, cmp.Or(train.SegmentSize, len(train.Data), 1)) {
				l.carrier.Send(datagram)
			}
		}
	}
	return nil
}

// LocalAddress returns the zero value, since nobody can dial a pool.
func (p *Pool) LocalAddress() netip.AddrPort { return netip.AddrPort{} }

// Close waits for the dials and the observer, so the observer must not call it.
func (p *Pool) Close() error {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.CloseCarriers()
	p.inbox.close()
	p.workers.Wait()
	return nil
}
