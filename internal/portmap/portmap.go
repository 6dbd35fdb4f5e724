// Package portmap asks a home router to forward the node's port, by NAT-PMP or UPnP. It renews
// the mapping, restores it after a router restart, and removes it on Close.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// leaseDuration bounds how long a mapping outlives a crashed node.
	leaseDuration = time.Hour
	// maxRenewInterval is far below the lease, because a restarted router forgets its mappings.
	maxRenewInterval = 5 * time.Minute
	minRenewInterval = 10 * time.Second
	minRetryInterval = 30 * time.Second
	maxRetryInterval = 30 * time.Minute

	discoveryTimeout = 15 * time.Second
	// requestTimeout covers one exchange of NAT-PMP.
	requestTimeout = 3 * time.Second
	// mappingTimeout covers three UPnP actions of 30 s each (UPnP Device Architecture 1.1, section 3.2.2).
	mappingTimeout = 90 * time.Second
	// closeTimeout is how long Close waits for the router. A mapping that remains expires with its lease.
	closeTimeout = 8 * time.Second
	// portAttemptCount is how many external ports to try: another host may have the first.
	portAttemptCount = 3
)

// Config holds the parameters of Start.
type Config struct {
	// Listen is the local address of the node's socket.
	Listen netip.AddrPort
	// HasTCP says that the node itself listens on TCP at Listen. That port is then mapped too, if the router grants
	// the external number of the UDP port.
	HasTCP bool
	// Observed is the node's address as a peer reports it.
	Observed  netip.Addr
	Bootstrap []identity.BootstrapPeer
	// OnChange receives the mapped public address, or the zero value when the mapping is lost. It
	// runs on the Mapper's goroutine. Only a reachability test proves that the mapping works.
	OnChange func(external netip.AddrPort)
	// Random chooses other external ports. Nil selects a randomly seeded generator.
	Random *rand.Rand
	Logger *slog.Logger
}

// protocol is that of a mapping, as UPnP names it.
type protocol string

const (
	protocolUDP protocol = "UDP"
	protocolTCP protocol = "TCP"
)

// router is one protocol of one router.
type router interface {
	// addMapping creates or renews a mapping. The router may grant another port or lease.
	addMapping(ctx context.Context, protocol protocol, internalPort, externalPort uint16) (mapping, error)
	removeMapping(ctx context.Context, protocol protocol, internalPort, externalPort uint16) error
}

type mapping struct {
	external netip.AddrPort
	lease    time.Duration
}

// Mapper maintains one mapping in the background.
type Mapper struct {
	config Config
	// finders discover routers, in order of preference.
	finders []func(context.Context) ([]router, error)
	cancel  context.CancelFunc
	done    chan struct{}
	// requestCtx outlives cancel by closeTimeout, because Close must learn of a mapping in order to remove it.
	requestCtx     context.Context
	cancelRequests context.CancelFunc

	// The goroutine that runs maintain owns the fields below.
	router   router // Nil without a mapping.
	external netip.AddrPort
	// tcpExternal is the latest TCP mapping that a router has granted.
	tcpExternal netip.AddrPort
}

// Start returns at once. It returns nil, and sends nothing, unless the node is behind an IPv4 NAT
// and its peers are on the Internet: a local or emulated network never causes discovery.
func Start(config Config) *Mapper {
	if !isBehindNAT(config, udp.InspectHost().Addresses) {
		return nil
	}
	return startMapper(config, findNATPMPRouters, findUPnPRouters)
}

func startMapper(config Config, finders ...func(context.Context) ([]router, error)) *Mapper {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Random = cmp.Or(config.Random, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	ctx, cancel := context.WithCancel(context.Background())
	m := &Mapper{config: config, finders: finders, cancel: cancel, done: make(chan struct{})}
	m.requestCtx, m.cancelRequests = context.WithCancel(context.Background())
	go m.maintain(ctx)
	return m
}

// Close removes the mapping and waits for the goroutine. It accepts a nil Mapper.
func (m *Mapper) Close() {
	if m != nil {
		m.cancel()
		timer := time.AfterFunc(closeTimeout, m.cancelRequests)
		defer timer.Stop()
		<-m.done
	}
}

func (m *Mapper) maintain(ctx context.Context) {
	defer close(m.done)
	retryInterval := minRetryInterval
	for ctx.Err() == nil {
		granted, err := m.refresh(ctx)
		delay := min(max(granted.lease/2, minRenewInterval), maxRenewInterval)
		if err != nil {
			m.config.Logger.Debug("no port mapping", "error", err, "retry_after", retryInterval)
			delay, retryInterval = retryInterval, min(2*retryInterval, maxRetryInterval)
		} else {
			retryInterval = minRetryInterval
			if m.config.HasTCP && ctx.Err() == nil {
				m.refreshTCP()
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	if m.router != nil {
		m.remove(m.router, protocolUDP, m.external)
	}
	if m.router != nil && m.tcpExternal == m.external {
		m.remove(m.router, protocolTCP, m.external)
	}
}

// refresh renews the mapping, or else creates one with the first router that agrees.
func (m *Mapper) refresh(ctx context.Context) (mapping, error) {
	var failures []error
	if m.router != nil {
		granted, err := m.request(m.router, m.external.Port())
		if err == nil {
			return granted, nil
		}
		failures = append(failures, err)
	}
	for _, find := range m.finders {
		discoveryCtx, cancel := context.WithTimeout(ctx, discoveryTimeout)
		routers, err := find(discoveryCtx)
		cancel()
		failures = append(failures, err)
		for _, candidate := range routers {
			granted, err := m.create(ctx, candidate)
			if err == nil {
				return granted, nil
			}
			failures = append(failures, err)
		}
		if ctx.Err() != nil {
			return mapping{}, ctx.Err()
		}
	}
	m.setMapping(nil, netip.AddrPort{})
	return mapping{}, cmp.Or(errors.Join(failures...), errors.New("no router answered"))
}

var errSecondNAT = errors.New("the router is behind another NAT")

func (m *Mapper) create(ctx context.Context, candidate router) (granted mapping, err error) {
	// A stable port keeps the address that peers remember valid.
	port := cmp.Or(m.external.Port(), m.config.Listen.Port())
	for range portAttemptCount {
		granted, err = m.request(candidate, port)
		// After a timeout the router may have the mapping, and each further port would add another.
		if err == nil || errors.Is(err, errSecondNAT) || errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			break
		}
		port = uint16(20000 + m.config.Random.IntN(40000))
	}
	return granted, err
}

func (m *Mapper) request(candidate router, externalPort uint16) (mapping, error) {
	ctx, cancel := context.WithTimeout(m.requestCtx, mappingTimeout)
	defer cancel()
	granted, err := candidate.addMapping(ctx, protocolUDP, m.config.Listen.Port(), externalPort)
	if err != nil {
		return mapping{}, errors.Join(err, ctx.Err()) // The UPnP client does not wrap its causes.
	}
	if !isPublicIPv4(granted.external.Addr()) {
		m.remove(candidate, protocolUDP, granted.external)
		return mapping{}, fmt.Errorf("%w: its external address is %s", errSecondNAT, granted.external.Addr())
	}
	m.setMapping(candidate, granted.external)
	return granted, nil
}

// refreshTCP follows the UDP mapping, which stays whatever the router answers.
func (m *Mapper) refreshTCP() {
	ctx, cancel := context.WithTimeout(m.requestCtx, mappingTimeout)
	defer cancel()
	granted, err := m.router.addMapping(ctx, protocolTCP, m.config.Listen.Port(), m.external.Port())
	switch {
	case err != nil:
		m.config.Logger.Debug("no TCP port mapping", "error", err)
	case granted.external != m.external:
		m.remove(m.router, protocolTCP, granted.external) // Contacts cannot name another port.
	default:
		m.tcpExternal = granted.external
	}
}

func (m *Mapper) remove(owner router, protocol protocol, external netip.AddrPort) {
	ctx, cancel := context.WithTimeout(m.requestCtx, mappingTimeout)
	defer cancel()
	if err := owner.removeMapping(ctx, protocol, m.config.Listen.Port(), external.Port()); err != nil {
		m.config.Logger.Warn("cannot remove the port mapping", "protocol", protocol, "external", external, "error", err)
	}
}

func (m *Mapper) setMapping(owner router, external netip.AddrPort) {
	previous := m.external
	m.router, m.external = owner, external
	if external == previous {
		return
	}
	if external.IsValid() {
		m.config.Logger.Info("the router forwards the node's port", "external", external)
	} else {
		m.config.Logger.Warn("lost the port mapping", "external", previous)
	}
	if m.config.OnChange != nil {
		m.config.OnChange(external)
	}
}
