package carrierserver

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/udp"
)

// minChargedBytes spares the transport's mutex the browsers' SACKs, of which there is one for every two datagrams.
const minChargedBytes = 16 << 10

// The first byte of a packet tells STUN requests and DTLS records (RFC 7983) from the transport's datagrams, which
// start with 1 to 4, or with 128 and above.
func isSTUN(packet []byte) bool   { return packet[0] == 0 }
func isDTLS(packet []byte) bool   { return packet[0] >= 20 && packet[0] < 64 }
func isWebRTC(packet []byte) bool { return len(packet) > 0 && (isSTUN(packet) || isDTLS(packet)) }

// receiveWebRTC handles the packets of train, and appends the datagrams that they carry to carried.
func (s *Server) receiveWebRTC(carried []udp.Train, from origin, train udp.Train) []udp.Train {
	p, firstIndex := s.findPath(from), len(carried)
	// overhead is what the transport will not count when it gets the datagrams.
	overhead := 0
	deliver := func(message []byte) {
		carried = append(carried, udp.Train{Address: p.address, Data: message, SegmentSize: len(message), ReceivedAt: train.ReceivedAt})
		s.receivedBytes.Add(int64(len(message)))
		overhead -= len(message) + udp.GetIPOverhead(p.address)
	}
	for packet := range slices.Chunk(train.Data, cmp.Or(train.SegmentSize, len(train.Data))) {
		size := len(packet) + from.getIPOverhead()
		overhead += size
		switch {
		case isSTUN(packet):
			s.receiveCheck(from, packet, size)
			p = s.findPath(from)
		case p != nil:
			p.addAllowance(size)
			p.channel.receiveRecords(p, packet, deliver)
		}
	}
	if p != nil {
		p.channel.sendReplies(p, len(carried) > firstIndex)
	}
	if s.unchargedBytes.Add(int64(overhead)) >= minChargedBytes {
		s.endpoint.ChargeOverhead(0, int(s.unchargedBytes.Swap(0)), false)
	}
	return carried
}

// receiveCheck answers a connectivity check of ipSize bytes. The first of an agent starts its channel.
func (s *Server) receiveCheck(from origin, packet []byte, ipSize int) {
	request, isValid := parseBindingRequest(packet)
	if !isValid {
		return
	}
	p := s.findOrAddPath(from, request.agent)
	var started *handshake
	if p == nil {
		p, started = s.addChannel(from, request.agent)
	}
	if p == nil {
		return // The browser repeats its check.
	}
	p.addAllowance(ipSize)
	p.channel.answerCheck(p, request)
	if started != nil {
		s.startGoroutine(func() {
			if err := started.run(); err != nil {
				s.logger.Debug("DTLS handshake ended", "address", from.remote, "error", err)
			}
		})
	}
}

// findOrAddPath returns nil if agent has no channel.
func (s *Server) findOrAddPath(from origin, agent string) *path {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.channels[agent]; c != nil {
		return s.attachPathLocked(from, c)
	}
	return nil
}

func (s *Server) attachPathLocked(from origin, c *dataChannel) *path {
	p := s.pathsByOrigin[from]
	if p != nil && p.channel == c {
		return p
	}
	s.removePathLocked(p) // The browser has reused the port.
	if len(c.paths) == maxPathCount {
		s.removePathLocked(c.paths[0])
		c.paths = slices.Delete(c.paths, 0, 1)
	}
	p = s.addPathLocked(from, c)
	c.paths = append(c.paths, p)
	return p
}

// addChannel returns a nil path at a limit, and a nil handshake if another origin of agent came first.
func (s *Server) addChannel(from origin, agent string) (*path, *handshake) {
	var created atomic.Pointer[dataChannel]
	handshakeQuota := s.udpHandshakeQuota
	if from.stream != nil {
		handshakeQuota = s.tcpHandshakeQuota
	}
	// The slot is never released, so the quota bounds the rate of handshakes too.
	slot := handshakeQuota.acquire(from.remote.Addr(), func() {
		if c := created.Load(); c != nil {
			c.closeUnlessOpen()
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slot == nil || s.isClosed {
		return nil, nil
	}
	if c := s.channels[agent]; c != nil {
		return s.attachPathLocked(from, c), nil
	}
	c := newDataChannel(s, agent)
	started := c.handshake
	c.latestPath = s.attachPathLocked(from, c)
	s.channels[agent] = c
	created.Store(c)
	return c.paths[0], started
}

func (s *Server) removeChannel(c *dataChannel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range c.paths {
		s.removePathLocked(p)
	}
	c.paths = nil
	if s.channels[c.agent] == c {
		delete(s.channels, c.agent)
	}
}
