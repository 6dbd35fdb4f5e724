package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// BufferSize holds what a reader at 1 Gbit/s has requested, so that nothing is dropped while its process
// waits for the CPU. The kernel allocates only what is queued, and may clamp the value.
const BufferSize = 16 << 20

// Listen opens a UDP socket. An unspecified or zero address listens on IPv4 and IPv6.
func Listen(address netip.AddrPort) (Conn, error) {
	conn, err := openPortableConn(address)
	if err != nil {
		return nil, err
	}
	return newPlatformConn(conn), nil
}

func openPortableConn(address netip.AddrPort) (*portableConn, error) {
	local := &net.UDPAddr{Port: int(address.Port())}
	if ip := address.Addr().Unmap(); ip.IsValid() && !ip.IsUnspecified() {
		local.IP, local.Zone = ip.AsSlice(), ip.Zone()
	}
	socket, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, fmt.Errorf("open the UDP socket: %w", err)
	}
	// A smaller buffer only costs packets under load.
	_ = socket.SetReadBuffer(BufferSize)
	_ = socket.SetWriteBuffer(BufferSize)
	raw, _ := socket.SyscallConn() // It fails only for a nil socket.
	_ = raw.Control(disableIPv6Fragmentation)
	c := &portableConn{socket: socket, raw: raw}
	c.selectFragmentation(MaxTrainSize)
	return c, nil
}

// portableConn makes one system call per datagram.
type portableConn struct {
	socket *net.UDPConn
	raw    syscall.RawConn
	buffer [2048]byte
	trains [1]Train

	sendMutex sync.Mutex
	// isDontFragment is the socket's present setting of the IPv4 flag. sendMutex guards it.
	isDontFragment bool
}

// needsOtherFragmentation reports whether the socket's setting is wrong for a datagram of size bytes.
// Any setting suits an ACK, so a bulk transfer never changes it.
func (c *portableConn) needsOtherFragmentation(size int) bool {
	const minIPv4PayloadSize = 576 - ipv4Overhead
	return size > minIPv4PayloadSize && c.isDontFragment != (size > MaxFragmentedSize)
}

// selectFragmentation prepares the socket for a datagram of size bytes. IPv4 has no control message
// that sets the flag for one datagram.
func (c *portableConn) selectFragmentation(size int) {
	if c.needsOtherFragmentation(size) {
		c.isDontFragment = !c.isDontFragment
		_ = c.raw.Control(func(descriptor uintptr) { setDontFragment(descriptor, c.isDontFragment) })
	}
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
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	for _, train := range trains {
		for data := train.Data; len(data) > 0; {
			size := len(data)
			if train.SegmentSize > 0 {
				size = min(size, train.SegmentSize)
			}
			c.selectFragmentation(size)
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

// SetDefaultSource leaves the choice to the system.
func (c *portableConn) SetDefaultSource(netip.Addr) {}

func (c *portableConn) GetBufferStats() BufferStats { return BufferStats{} }

func (c *portableConn) Close() error { return c.socket.Close() }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
