package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
)

// socketBufferSize holds about 30 ms of traffic at 1 Gbit/s. The kernel allocates only what is
// queued, and may clamp the value.
const socketBufferSize = 4 << 20

// Listen opens a UDP socket. An unspecified or zero address listens on IPv4 and IPv6.
func Listen(address netip.AddrPort) (Conn, error) {
	socket, err := openSocket(address)
	if err != nil {
		return nil, err
	}
	return newPlatformConn(socket), nil
}

func openSocket(address netip.AddrPort) (*net.UDPConn, error) {
	local := &net.UDPAddr{Port: int(address.Port())}
	if ip := address.Addr().Unmap(); ip.IsValid() && !ip.IsUnspecified() {
		local.IP, local.Zone = ip.AsSlice(), ip.Zone()
	}
	socket, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, fmt.Errorf("open the UDP socket: %w", err)
	}
	// A smaller buffer only costs packets under load.
	_ = socket.SetReadBuffer(socketBufferSize)
	_ = socket.SetWriteBuffer(socketBufferSize)
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(disableFragmentation)
	}
	return socket, nil
}

// portableConn makes one system call per datagram.
type portableConn struct {
	socket *net.UDPConn
	buffer [2048]byte
	trains [1]Train
}

func (c *portableConn) Read() ([]Train, error) {
	for {
		size, address, err := c.socket.ReadFromUDPAddrPort(c.buffer[:])
		if errors.Is(err, net.ErrClosed) {
			return nil, net.ErrClosed
		}
		// Any other error concerns one datagram: Windows reports ICMP errors and truncation here.
		if err == nil && size > 0 {
			c.trains[0] = Train{Address: unmapAddress(address), Data: c.buffer[:size], SegmentSize: size}
			return c.trains[:], nil
		}
	}
}

func (c *portableConn) Write(trains []Train) error {
	for _, train := range trains {
		for data := train.Data; len(data) > 0; {
			size := len(data)
			if train.SegmentSize > 0 {
				size = min(size, train.SegmentSize)
			}
			if _, err := c.socket.WriteToUDPAddrPort(data[:size], train.Address); errors.Is(err, net.ErrClosed) {
				return net.ErrClosed
			}
			data = data[size:]
		}
	}
	return nil
}

func (c *portableConn) LocalAddress() netip.AddrPort {
	return unmapAddress(c.socket.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (c *portableConn) Close() error { return c.socket.Close() }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
