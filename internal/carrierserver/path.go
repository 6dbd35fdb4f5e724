package carrierserver

import (
	"net/netip"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/sctp"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// amplificationFactor bounds the IP bytes that the server itself sends to a UDP address, for each one from there.
	// The transport applies the same limit to datagrams until the peer has proved its address.
	amplificationFactor = 3
	// maxAllowance keeps a long upload from earning a burst.
	maxAllowance = 16 << 10
	// tcpOverhead is what TCP with timestamps, the length prefix and a share of a TLS record add, beyond UDP.
	tcpOverhead = 28
)

// origin is where packets come from: a UDP address, or a TCP connection.
type origin struct {
	remote netip.AddrPort
	stream *carrier.Stream // Nil for UDP.
}

// getIPOverhead returns the size of the headers below a packet.
func (o origin) getIPOverhead() int {
	if o.stream != nil {
		return udp.GetIPOverhead(o.remote) + tcpOverhead
	}
	return udp.GetIPOverhead(o.remote)
}

// path is a WebSocket, or one of the origins of a data channel. Each has its own address in the transport, which
// therefore validates a new path before a session moves to it.
type path struct {
	origin
	address netip.AddrPort
	channel *dataChannel // Nil for a WebSocket.
	// allowance is the number of bytes that the amplification limit still permits.
	allowance atomic.Int64
}

// addPathLocked requires s.mutex.
func (s *Server) addPathLocked(from origin, channel *dataChannel) *path {
	overhead := from.getIPOverhead()
	if channel != nil {
		overhead += recordOverhead + sctp.DataOverhead
	}
	s.pathCount++
	p := &path{origin: from, channel: channel, address: udp.NewCarrierAddress(s.pathCount, from.remote.Addr(), overhead)}
	s.pathsByAddress[p.address], s.pathsByOrigin[from] = p, p
	return p
}

// removePathLocked requires s.mutex. It accepts nil, and a path that has been removed.
func (s *Server) removePathLocked(p *path) {
	if p != nil && s.pathsByAddress[p.address] != nil {
		delete(s.pathsByAddress, p.address)
		delete(s.pathsByOrigin, p.origin)
	}
}

func (s *Server) findPath(from origin) *path {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pathsByOrigin[from]
}

// addAllowance credits the IP bytes of received packets.
func (p *path) addAllowance(byteCount int) {
	if p.allowance.Load() < maxAllowance {
		p.allowance.Add(int64(amplificationFactor * byteCount))
	}
}

// sendControl sends a packet of the carrier itself, if the amplification limit and the upload cap permit. isEssential is
// for established carriers, which new ones must not displace. No lock may be held.
func (s *Server) sendControl(p *path, packet []byte, isEssential bool) {
	size := len(packet) + p.getIPOverhead()
	if p.stream == nil && p.allowance.Add(int64(-size)) < 0 {
		p.allowance.Add(int64(size))
		return
	}
	if s.endpoint.ChargeOverhead(size, 0, isEssential) {
		s.writeTrain(p, udp.Train{Data: packet, SegmentSize: len(packet)})
	}
}

func (s *Server) writeTrain(p *path, train udp.Train) {
	if p.stream != nil {
		s.dropCount.Add(int64(p.stream.Send(train)))
		return
	}
	train.Address = p.remote
	_ = s.socket.Write([]udp.Train{train}) // It fails only after Close.
}
