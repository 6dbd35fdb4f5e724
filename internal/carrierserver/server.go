package carrierserver

import (
	"cmp"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/udp"
)

// A reader has one carrier to a node, so perHost is the number of readers behind one NAT or proxy.
var (
	// A handshake takes under a millisecond of CPU, and keeps its slot. So there are at most 512 a second.
	handshakeLimits = quotaLimits{total: 512, perHost: 64, evictionAge: time.Second, timeout: 10 * time.Second}
	channelLimits   = quotaLimits{total: 4096, perHost: 128, evictionAge: 10 * time.Second, timeout: carrier.IdleTimeout}
	// A TCP connection has 20 times the memory of a data channel.
	tcpLimits = quotaLimits{total: 1024, perHost: 128, evictionAge: 10 * time.Second, timeout: carrier.IdleTimeout}
)

const (
	// maxQueuedBytes bounds the send queues of all TCP connections, beyond the first block of each.
	maxQueuedBytes = 16 << 20
	// portAttemptCount is how many ephemeral UDP ports are tried for one whose TCP port is free too.
	portAttemptCount = 16
)

// Config holds the parameters of Listen.
type Config struct {
	// Address is that of the UDP socket and of the TCP listener.
	Address netip.AddrPort
	// HTTPSAddress, if valid, is that of a second TCP listener, which the public port 443 leads to.
	HTTPSAddress netip.AddrPort
	Logger       *slog.Logger
}

// Server implements carrier.Server. Without carriers it has no timer, and one goroutine for each listener.
type Server struct {
	socket udp.HostConn
	logger *slog.Logger
	// listeners are the open ones of status, which is constant.
	listeners []*net.TCPListener
	status    carrier.Status
	// endpoint is constant once isServing is set.
	endpoint  carrier.Endpoint
	isServing atomic.Bool

	// The handshakes of UDP have their own quota, because their source addresses can be forged.
	udpHandshakeQuota, tcpHandshakeQuota *quota
	channelQuota, tcpQuota               *quota
	queuedBlocks                         *semaphore.Weighted
	goroutines                           sync.WaitGroup

	webSocketCount, acceptedCount       atomic.Int64
	sentBytes, receivedBytes, dropCount atomic.Int64
	// unchargedBytes have been received, and not yet passed to ChargeOverhead.
	unchargedBytes atomic.Int64

	mutex          sync.RWMutex
	isClosed       bool
	pathCount      uint64
	pathsByAddress map[netip.AddrPort]*path
	pathsByOrigin  map[origin]*path
	channels       map[string]*dataChannel
	probe          expectedProbe
}

// Listen fails only if the UDP socket cannot be opened. GetStatus has the errors of the TCP listeners.
func Listen(config Config) (*Server, error) {
	for attempt := 1; ; attempt++ {
		socket, err := udp.Listen(config.Address)
		if err != nil {
			return nil, err
		}
		s := newServer(socket.(udp.HostConn), config.Logger)
		s.status.TCP = s.listenTCP(socket.LocalAddress())
		if s.status.TCP.Error != nil && config.Address.Port() == 0 && attempt < portAttemptCount {
			_ = s.close() // Nothing has used the socket.
			continue
		}
		if config.HTTPSAddress.IsValid() {
			s.status.HTTPS = s.status.TCP
			if config.HTTPSAddress.Port() != socket.LocalAddress().Port() {
				s.status.HTTPS = s.listenTCP(config.HTTPSAddress)
			}
		}
		return s, nil
	}
}

func newServer(socket udp.HostConn, logger *slog.Logger) *Server {
	return &Server{
		socket: socket, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)),
		udpHandshakeQuota: newQuota(handshakeLimits), tcpHandshakeQuota: newQuota(handshakeLimits),
		channelQuota: newQuota(channelLimits), tcpQuota: newQuota(tcpLimits),
		queuedBlocks:   semaphore.NewWeighted(maxQueuedBytes / carrier.BlockSize),
		pathsByAddress: make(map[netip.AddrPort]*path), pathsByOrigin: make(map[origin]*path), channels: make(map[string]*dataChannel),
	}
}

// Serve implements carrier.Server.
func (s *Server) Serve(endpoint carrier.Endpoint) {
	s.endpoint = endpoint
	s.isServing.Store(true)
	for _, listener := range s.listeners {
		s.startGoroutine(func() { s.acceptConnections(listener) })
	}
}

// GetStatus implements carrier.Server.
func (s *Server) GetStatus() carrier.Status {
	status := s.status
	status.DataChannelCount, status.WebSocketCount = s.channelQuota.countSlots(), int(s.webSocketCount.Load())
	status.AcceptedCount = s.acceptedCount.Load()
	for _, q := range s.listQuotas() {
		status.RefusedCount += q.refusedCount.Load()
	}
	status.SentBytes, status.ReceivedBytes, status.DropCount = s.sentBytes.Load(), s.receivedBytes.Load(), s.dropCount.Load()
	return status
}

func (s *Server) listQuotas() []*quota {
	return []*quota{s.udpHandshakeQuota, s.tcpHandshakeQuota, s.channelQuota, s.tcpQuota}
}

// startGoroutine returns false, and does not call run, once s is closed.
func (s *Server) startGoroutine(run func()) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.isClosed {
		s.goroutines.Go(run)
	}
	return !s.isClosed
}

// close tells the browsers, and waits for every goroutine.
func (s *Server) close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	for _, listener := range s.listeners {
		_ = listener.Close() // It has nothing to flush.
	}
	for _, q := range s.listQuotas() {
		q.close()
	}
	s.goroutines.Wait()
	return s.socket.Close()
}
