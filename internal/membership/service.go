package membership

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/portmap"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// checkInterval is how often a storage node pings a neighbor, and a client any peer.
	checkInterval       = 5 * time.Second
	clientCheckInterval = 30 * time.Second
	// rejoinInterval is how often a node that sees nothing wrong joins again anyway.
	rejoinInterval = 10 * time.Minute
	// One check in unresponsiveProbeRatio also probes an unresponsive node.
	unresponsiveProbeRatio = 4
	// pruneCheckCount is the number of checks between two passes over the table.
	pruneCheckCount = 12
	// A client's first download must not compete with table maintenance, and most clients exit
	// after it. A client joins once it is idle after minClientAge, or at maxClientAge.
	minClientAge, maxClientAge = time.Second, time.Minute
)

// Config holds the parameters of New.
type Config struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder
	Network  *identity.Network
	// Conn is the endpoint's socket.
	Conn udp.Conn
	// Advertise is the public address, if the operator states it.
	Advertise   netip.AddrPort
	PortMapping bool
	// HasTCP is portmap.Config.HasTCP.
	HasTCP bool
	// FS and Directory are where peers are remembered. A client may have no Directory.
	FS        disk.FS
	Directory string
	// IsIdle reports whether no download is in progress.
	IsIdle func() bool
	// OnPong receives every answer to a maintenance ping.
	OnPong func(context.Context, wire.Contact, *wire.Pong)
	// Resolver defaults to that of the system.
	Resolver Resolver
	// Random is used only by this service.
	Random *rand.Rand
	Logger *slog.Logger
}

// Service runs in one goroutine, which owns the fields that are not atomic.
type Service struct {
	Config
	attacher  nat.Attacher
	tableSync *tableSync // Nil before version 3.

	bootstrap bootstrapPeers

	isJoined     atomic.Bool
	state        atomic.Pointer[AddressState]
	mappedPort   atomic.Uint32
	interfaceMTU atomic.Int32
	rejoin       chan struct{}

	observed netip.AddrPort // The public address at the last join.
	history  verdictHistory
	// unfilteredAddress has been reached by a peer that this node had not contacted.
	unfilteredAddress netip.AddrPort
	startedAt         time.Time
	nextTestAt        time.Time
	// awaitsAlternateProber means that the last test has confirmed none of the candidates for the alternate.
	awaitsAlternateProber bool
	announcedSequence     uint64
	hasSavedPeers         bool
	mapper                *portmap.Mapper
	stopAttacher          context.CancelFunc
	workers               sync.WaitGroup
}

// New gives the finder its bootstrap peers, so lookups work before Run has joined.
func New(config Config) *Service {
	config.Random = rand.New(&lockedSource{source: config.Random})
	config.Resolver = cmp.Or[Resolver](config.Resolver, net.DefaultResolver)
	s := &Service{
		Config: config, rejoin: make(chan struct{}, 1), startedAt: time.Now(),
		attacher: nat.Attacher{Endpoint: config.Endpoint, Finder: config.Finder},
	}
	if config.Endpoint.Version >= 3 {
		s.tableSync = newTableSync(s)
	}
	s.loadBootstrapPeers()
	s.inspectInterfaces()
	s.applyKnownAddress()
	return s
}

// IsJoined reports whether the node is in contact with the network.
func (s *Service) IsJoined() bool { return s.isJoined.Load() }

// CountRelays returns the number of relays of a node behind NAT.
func (s *Service) CountRelays() int { return s.attacher.CountRelays() }

func (s *Service) isStorageNode() bool {
	record, _ := s.Endpoint.Self.GetRecord()
	return record.Weight > 0
}

// NotifyPathChange makes the node test its address again, after it has moved to or from carriers.
func (s *Service) NotifyPathChange() { s.requestRejoin() }

// requestRejoin makes the node introduce itself to its neighbors again.
func (s *Service) requestRejoin() { rpc.Signal(s.rejoin) }

// Run maintains membership until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.workers.Wait()
	defer func() { s.mapper.Close() }()
	defer s.rememberFirstPeers()
	s.startResolvers(ctx)
	if !s.isStorageNode() {
		defer s.rememberPeers()
		s.workers.Go(func() { s.requestReferrals(ctx, s.Finder.SampleBootstrapPeers(math.MaxInt)) })
		s.workers.Go(func() { s.findFirstPeer(ctx, s.Finder.SampleBootstrapPeers(math.MaxInt)) })
	}
	for startTime := time.Now(); !s.isStorageNode() && rpc.Sleep(ctx, minClientAge); {
		if s.IsIdle() || time.Since(startTime) > maxClientAge {
			break
		}
	}
	s.workers.Go(func() { s.fillTable(ctx) })
	if s.isStorageNode() {
		s.workers.Go(func() { s.monitorNeighbors(ctx) })
	}
	for partnerIndex := range partnerCount {
		if s.tableSync != nil {
			s.workers.Go(func() { s.tableSync.run(ctx, partnerIndex) })
		}
	}
	for retryDelay := 200 * time.Millisecond; ctx.Err() == nil; {
		if s.join(ctx) {
			retryDelay = 200 * time.Millisecond
			s.watch(ctx)
			s.Endpoint.Throttle.Wait(ctx, 0)
			continue
		}
		s.state.Store(new(AddressState))
		// The first node of a network is alone until others join it.
		hasOtherPeer := slices.ContainsFunc(s.Network.Bootstrap, func(peer identity.BootstrapPeer) bool { return peer.Key.ID() != s.Endpoint.Self.ID })
		s.isJoined.Store(len(s.Finder.SampleBootstrapPeers(1)) == 0 && s.isStorageNode() && !hasOtherPeer)
		rpc.Sleep(ctx, s.addJitter(retryDelay))
		retryDelay = min(2*retryDelay, checkInterval)
	}
}

// join introduces the node to its neighbors. It returns false if no peer answers.
func (s *Service) join(ctx context.Context) bool {
	self, table := s.Endpoint.Self, s.Endpoint.Table
	s.inspectInterfaces()
	candidates := s.Endpoint.Table.SampleContacts(4, routing.Peer.IsLive)
	candidates = append(candidates, s.Finder.SampleBootstrapPeers(math.MaxInt)...)
	helper, pong := s.pingFirst(ctx, append(candidates, s.Endpoint.Table.SampleContacts(16, isUnresponsive)...))
	if pong == nil {
		return false
	}
	s.determineReachability(ctx, helper, pong.Observed)
	if s.isStorageNode() {
		// The others get the node's record in the handshakes of the lookup.
		connected := slices.DeleteFunc(s.sampleNeighbors(s.getJoinWidth()), func(neighbor wire.Contact) bool {
			_, hasSession := s.Endpoint.FindSession(neighbor.Key)
			return !hasSession
		})
		neighborhood, err := s.Finder.FindClosest(ctx, self.ID, s.getJoinWidth())
		if err != nil {
			return false
		}
		// The closest nodes tell it of a record of its own that it has to supersede.
		closest := neighborhood.Closest[:min(len(neighborhood.Closest), nat.RelayCount)]
		s.announceRecord(ctx, slices.Concat(connected, closest, []wire.Contact{helper}))
	}
	if s.IsJoined() {
		s.workers.Go(func() { s.probeBootstrapPeers(ctx) })
	}
	if !s.isJoined.Swap(true) {
		s.workers.Go(func() { s.findConcurrentJoiners(ctx, helper) })
		s.Logger.Info("joined the network", "reachability", s.GetReachability(), "peers", table.CountLive())
	}
	return true
}

// getJoinWidth returns how many neighbors to find. A reachable node needs all that share keys
// with it; a NAT node needs only relays.
func (s *Service) getJoinWidth() int {
	if s.hasAddress() {
		return 3 * routing.NeighborhoodSize
	}
	return routing.NeighborhoodSize
}

// watch returns when the node has to join again.
func (s *Service) watch(ctx context.Context) {
	table, interval := s.Endpoint.Table, clientCheckInterval
	if s.isStorageNode() {
		interval = checkInterval
	}
	rejoinAt := time.Now().Add(s.addJitter(rejoinInterval))
	for checkCount := 0; time.Now().Before(rejoinAt); checkCount++ {
		dueAt := time.Now().Add(s.addJitter(interval))
		select {
		case <-ctx.Done():
			return
		case <-s.rejoin:
			return
		case <-time.After(time.Until(dueAt)):
		}
		// A late timer means that the process was paused, and its neighbors have marked it unresponsive.
		if time.Since(dueAt) > 2*time.Second || !s.Endpoint.Throttle.Wait(ctx, 0) || !s.checkContact(ctx) {
			return
		}
		if record, _ := s.Endpoint.Self.GetRecord(); record.Sequence != s.announcedSequence && s.isStorageNode() {
			s.announceRecord(ctx, s.sampleNeighbors(s.getJoinWidth()))
		}
		// Churn alone leaves a part of the table unresponsive. A third suggests a partition.
		if s.Random.IntN(unresponsiveProbeRatio) == 0 || 3*table.CountLive() < 2*table.CountEntries() {
			s.workers.Go(func() { s.probeUnresponsive(ctx) })
		}
		if checkCount%pruneCheckCount == 0 {
			table.Prune()
		}
		if checkCount == 0 || checkCount == 5 {
			s.rememberPeers()
		}
	}
}

// checkContact reports whether a neighbor answers, and still sees this node at the same address. It
// repeats the reachability test when that is due.
func (s *Service) checkContact(ctx context.Context) bool {
	neighbors := s.Endpoint.Table.FindClosest(routing.Query{Target: s.Endpoint.Self.ID, Count: routing.NeighborhoodSize / 2})
	// Two processes with one identity prefer the same few neighbors, which tell them of each other.
	s.Random.Shuffle(min(len(neighbors), nat.RelayCount), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	helper, pong := s.pingFirst(ctx, neighbors)
	if pong == nil || s.hasMovedTo(s.correctObserved(helper, pong.Observed)) {
		return false
	}
	if s.isStorageNode() && time.Now().After(s.nextTestAt) {
		s.testAddresses(ctx, helper, pong.Observed)
	} else if s.awaitsAlternateProber {
		s.repeatAlternateTest(ctx)
	}
	return true
}

// announceRecord sends the node's record to neighbors, whose open sessions have an older one.
func (s *Service) announceRecord(ctx context.Context, neighbors []wire.Contact) {
	record, _ := s.Endpoint.Self.GetRecord()
	s.announcedSequence = record.Sequence
	s.pingAll(ctx, neighbors)
}
