package main

import (
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// packetConn presents an emulated host to quic-go. It is also libp2p's source address selector,
// which would otherwise consult the machine's routing table.
type packetConn struct {
	udp.Conn
	unread []udp.Train // one datagram each
}

func (c *packetConn) ReadFrom(buffer []byte) (count int, source net.Addr, err error) {
	if len(c.unread) == 0 {
		if c.unread, err = c.Read(); err != nil {
			return 0, nil, err
		}
	}
	train := c.unread[0]
	c.unread = c.unread[1:]
	return copy(buffer, train.Data), net.UDPAddrFromAddrPort(train.Address), nil
}

func (c *packetConn) WriteTo(data []byte, destination net.Addr) (int, error) {
	address, ok := destination.(*net.UDPAddr)
	if !ok {
		return 0, fmt.Errorf("destination %v is not a UDP address", destination)
	}
	target := netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())
	return len(data), c.Write([]udp.Train{{Address: target, Data: data, SegmentSize: len(data)}})
}

func (c *packetConn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.LocalAddress()) }

func (c *packetConn) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return c.LocalAddress().Addr().AsSlice(), nil
}

// SetReadDeadline closes the host: quic-go sets a deadline only to end its read loop.
func (c *packetConn) SetReadDeadline(time.Time) error { return c.Close() }
func (c *packetConn) SetDeadline(time.Time) error     { return c.Close() }
func (*packetConn) SetWriteDeadline(time.Time) error  { return nil }
func (*packetConn) SetReadBuffer(int) error           { return nil }
func (*packetConn) SetWriteBuffer(int) error          { return nil }
