// Package packetconn presents an emulated host to libraries that expect a net.PacketConn.
package packetconn

import (
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// Conn is a net.PacketConn over a udp.Conn whose trains hold one datagram each.
type Conn struct {
	udp.Conn
	unread []udp.Train
}

// ReadFrom implements net.PacketConn.
func (c *Conn) ReadFrom(buffer []byte) (count int, source net.Addr, err error) {
	if len(c.unread) == 0 {
		if c.unread, err = c.Read(); err != nil {
			return 0, nil, err
		}
	}
	train := c.unread[0]
	c.unread = c.unread[1:]
	return copy(buffer, train.Data), net.UDPAddrFromAddrPort(train.Address), nil
}

// WriteTo implements net.PacketConn.
func (c *Conn) WriteTo(data []byte, destination net.Addr) (int, error) {
	address, ok := destination.(*net.UDPAddr)
	if !ok {
		return 0, fmt.Errorf("destination %v is not a UDP address", destination)
	}
	target := netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())
	return len(data), c.Write([]udp.Train{{Address: target, Data: data, SegmentSize: len(data)}})
}

// LocalAddr implements net.PacketConn.
func (c *Conn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.LocalAddress()) }

// SetReadDeadline closes the host: quic-go sets a deadline only to end its read loop.
func (c *Conn) SetReadDeadline(time.Time) error { return c.Close() }

// SetDeadline is SetReadDeadline.
func (c *Conn) SetDeadline(time.Time) error { return c.Close() }

// SetWriteDeadline does nothing, because a write never blocks.
func (*Conn) SetWriteDeadline(time.Time) error { return nil }

// SetReadBuffer keeps quic-go from warning about the buffer size.
func (*Conn) SetReadBuffer(int) error { return nil }

// SetWriteBuffer keeps quic-go from warning about the buffer size.
func (*Conn) SetWriteBuffer(int) error { return nil }
