// Package fallback decides whether a node sends on UDP or on carriers (docs/networking.md).
//
// UDP counts as blocked only on positive evidence: a peer accepts a carrier, so it and the link are up,
// and yet nobody answers the probes that accompany the dial. A dead peer and an outage accept no carrier, and loss spares some probe.
package fallback

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// probedPeerCount peers get the probes, so that one that is dead or overloaded decides nothing.
	probedPeerCount = 3
	// probeInterval is also the resolution at which answers are noticed.
	probeInterval = 25 * time.Millisecond
	// dialDelay separates the dials to one group of peers from those to the next.
	dialDelay = 200 * time.Millisecond
	// testRoundCount rounds accompany a dial. At 30% loss each way, a sole peer answers none of them once in 800 tests.
	testRoundCount = 10
	// A dial that took less than minResendTime has not repeated its SYN (RFC 6298), so the link was up from its start.
	minResendTime = time.Second
	// testInterval separates two tests. A lossy link has many timeouts.
	testInterval = 500 * time.Millisecond

	// While carriers are in use, recoveryRoundCount rounds test UDP every minRecoveryInterval. Stray resets also count
	// as replies, so it takes recoveryReplyCount.
	recoveryRoundCount, recoveryReplyCount = 4, 3
	recoveryTimeout                        = time.Second
	// The interval doubles if UDP fails again within minStableTime, as under a firewall that admits only a flow's first packets.
	minRecoveryInterval, maxRecoveryInterval = 5 * time.Second, 5 * time.Minute
	minStableTime                            = time.Minute
)

// Config holds the parameters of Run.
type Config struct {
	Transport *transport.Endpoint
	// Pool is the transport's Config.Carriers.
	Pool *carrierpool.Pool
	// ListPeers returns a few peers that are likely to be alive.
	ListPeers func() []carrierpool.Target
	// OnChange runs after each change of path.
	OnChange func()
	Logger   *slog.Logger
}

// Monitor switches a transport between its socket and its carriers.
type Monitor struct {
	config   Config
	timeouts chan carrierpool.Target
}

// NewMonitor returns a monitor that does nothing until Run.
func NewMonitor() *Monitor { return &Monitor{timeouts: make(chan carrierpool.Target, 1)} }

// ReportTimeout is a transport.Config.OnTimeout.
func (m *Monitor) ReportTimeout(peer carrierpool.Target) {
	select {
	case m.timeouts <- peer:
	default: // A test is already due.
	}
}

// Run returns when ctx ends.
func (m *Monitor) Run(ctx context.Context, config Config) {
	m.config = config
	var recoveredAt time.Time
	var interval time.Duration
	for m.waitUntilBlocked(ctx) {
		if time.Since(recoveredAt) > minStableTime {
			interval = 0
		}
		interval = min(max(2*interval, minRecoveryInterval), maxRecoveryInterval)
		m.selectPath(true, "UDP is blocked; using WebSockets over TCP")
		if !m.waitUntilRecovered(ctx, interval) {
			return
		}
		m.selectPath(false, "UDP works again")
		config.Pool.CloseCarriers()
		recoveredAt = time.Now()
	}
}

func (m *Monitor) selectPath(usesCarriers bool, message string) {
	m.config.Transport.SetUsesCarriers(usesCarriers)
	m.config.Logger.Info(message)
	m.config.OnChange()
}

// waitUntilBlocked returns false if ctx ends first.
func (m *Monitor) waitUntilBlocked(ctx context.Context) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case peer := <-m.timeouts:
			peers := slices.DeleteFunc(m.config.ListPeers(), func(other carrierpool.Target) bool { return other.Address == peer.Address })
			if m.isBlocked(ctx, slices.Insert(peers, 0, peer)) {
				return true
			}
			// A carrier proves that the link is up only when it opens.
			m.config.Pool.CloseCarriers()
			rpc.Sleep(ctx, testInterval)
		}
	}
}

// isBlocked ends as soon as any peer confirms a packet.
func (m *Monitor) isBlocked(ctx context.Context, peers []carrierpool.Target) bool {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	baseline := m.config.Transport.GetStats().Confirmations
	isConfirmed := func() bool { return m.config.Transport.GetStats().Confirmations != baseline }
	workers.Go(func() {
		for rpc.Sleep(ctx, probeInterval) {
			if isConfirmed() {
				cancel()
			}
		}
	})
	// A node that has had answers more likely meets a dead peer than a new firewall, which one probe shows without a dial.
	if m.sendProbes(ctx, peers, 1); baseline > 0 && !rpc.Sleep(ctx, dialDelay) {
		return false
	}
	options := rpc.HedgeOptions{Count: 1, Delay: dialDelay, Workers: &workers}
	passed := rpc.Hedge(ctx, slices.Collect(slices.Chunk(peers, probedPeerCount)), options, func(group []carrierpool.Target) (struct{}, error) {
		return struct{}{}, m.compareGroup(ctx, group, &workers)
	})
	return len(passed) > 0 && !isConfirmed()
}

// compareGroup dials and probes peers at once. It succeeds when a carrier is open, and the replies to the probes are overdue.
func (m *Monitor) compareGroup(ctx context.Context, peers []carrierpool.Target, workers *sync.WaitGroup) error {
	startTime := time.Now()
	workers.Go(func() { m.sendProbes(ctx, peers, testRoundCount) })
	outcomes := make(chan error, len(peers))
	for _, peer := range peers {
		workers.Go(func() { outcomes <- m.config.Pool.WaitUntilOpen(ctx, peer) })
	}
	for range peers {
		if <-outcomes != nil {
			continue
		}
		setupTime, lastProbeAt := time.Since(startTime), startTime.Add((testRoundCount-1)*probeInterval)
		if setupTime >= minResendTime { // The link may have been down while the probes were sent.
			m.sendProbes(ctx, peers, testRoundCount)
			lastProbeAt = time.Now()
		}
		// A carrier takes three round trips to open.
		rpc.Sleep(ctx, time.Until(lastProbeAt)+setupTime/2+probeInterval+m.config.Transport.GetTimeoutMargin())
		return ctx.Err()
	}
	return carrierpool.ErrNoCarrier
}

// waitUntilRecovered returns false if ctx ends first.
func (m *Monitor) waitUntilRecovered(ctx context.Context, interval time.Duration) bool {
	for rpc.Sleep(ctx, interval) {
		baseline := m.config.Transport.GetStats().ProbeReplies
		m.sendProbes(ctx, m.config.ListPeers(), recoveryRoundCount)
		if rpc.Sleep(ctx, recoveryTimeout) && m.config.Transport.GetStats().ProbeReplies-baseline >= recoveryReplyCount {
			return true
		}
	}
	return false
}

func (m *Monitor) sendProbes(ctx context.Context, peers []carrierpool.Target, roundCount int) {
	for round := 0; round < roundCount && (round == 0 || rpc.Sleep(ctx, probeInterval)); round++ {
		for _, peer := range peers[:min(len(peers), probedPeerCount)] {
			m.config.Transport.ProbeUDP(peer.Address)
		}
	}
}
