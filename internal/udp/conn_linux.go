package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// batchSize is the number of messages per recvmmsg or sendmmsg call.
	batchSize = 16
	// maxSegments is UDP_MAX_SEGMENTS in kernels before 6.9.
	maxSegments = 64
)

// multiMessageHeader is struct mmsghdr.
type multiMessageHeader struct {
	header unix.Msghdr
	length uint32
}

// controlBuffer has room for the control messages of one train: its segment size, its arrival time,
// and its local address in both families. Its elements align it.
type controlBuffer [16]uint64

func (b *controlBuffer) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(b)), unsafe.Sizeof(*b))
}

// appendControl requires a slice of a controlBuffer.
func appendControl[T any](controls []byte, level, controlType int32, value T) []byte {
	start, size := len(controls), int(unsafe.Sizeof(value))
	controls = controls[:start+unix.CmsgSpace(size)]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&controls[start]))
	*header = unix.Cmsghdr{Level: level, Type: controlType}
	header.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&controls[start+unix.CmsgLen(0)])) = value
	return controls
}

// batch is the argument and result of one recvmmsg or sendmmsg call.
type batch struct {
	headers   [batchSize]multiMessageHeader
	vectors   [batchSize]unix.Iovec
	addresses [batchSize]unix.RawSockaddrInet6
	controls  [batchSize]controlBuffer

	start, end int
	// isNonblocking makes EAGAIN a result.
	isNonblocking bool
	count         int
	errno         syscall.Errno
	// invoke is the syscall.RawConn callback, bound once so that a call allocates nothing.
	invoke func(descriptor uintptr) bool
}

func newBatch(trap uintptr) *batch {
	b := new(batch)
	b.invoke = func(descriptor uintptr) bool {
		// The socket is non-blocking, so RawSyscall6 is safe, and it does not wake the runtime's
		// monitor thread on every packet of a mostly idle process.
		count, _, errno := unix.RawSyscall6(trap, descriptor,
			uintptr(unsafe.Pointer(&b.headers[b.start])), uintptr(b.end-b.start), 0, 0, 0)
		b.count, b.errno = int(count), errno
		return errno != unix.EAGAIN || b.isNonblocking
	}
	return b
}

// setMessage points message index at data, with an address of addressSize bytes and no control.
func (b *batch) setMessage(index int, data []byte, addressSize uint32) *unix.Msghdr {
	b.vectors[index].Base = &data[0]
	b.vectors[index].SetLen(len(data))
	header := &b.headers[index].header
	*header = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&b.addresses[index])), Namelen: addressSize, Iov: &b.vectors[index], Iovlen: 1}
	return header
}

// batchConn uses recvmmsg, sendmmsg, GRO and GSO.
type batchConn struct {
	*portableConn
	isIPv6  bool
	sources *sourceTable

	reader Reader

	// Guarded by sendMutex.
	send    *batch
	pending []message // the messages in send
	useGSO  bool
}

// message is a train to send. If source is invalid, the kernel chooses one.
type message struct {
	Train
	source netip.Addr
}

func newPlatformConn(conn *portableConn) HostConn {
	c := &batchConn{portableConn: conn, sources: newSourceTable(), send: newBatch(unix.SYS_SENDMMSG)}
	c.reader = c.NewReader()
	_ = c.raw.Control(func(descriptor uintptr) { c.configureSocket(int(descriptor)) })
	return c
}

func (c *batchConn) configureSocket(descriptor int) {
	domain, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	c.isIPv6 = domain == unix.AF_INET6
	_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	c.useGSO = err == nil
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	// With CAP_NET_ADMIN, net.core.rmem_max and wmem_max do not apply.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, BufferSize)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, BufferSize)
	switch {
	case !c.LocalAddress().Addr().IsUnspecified():
	case c.isIPv6:
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	default:
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
}

func (c *batchConn) SetDefaultSource(address netip.Addr) { c.sources.setDefault(address) }

func (c *batchConn) GetBufferStats() BufferStats {
	var values [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(values))
	_ = c.raw.Control(func(descriptor uintptr) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	})
	// The kernel doubles the requested size, for its own overhead.
	return BufferStats{Size: int(values[unix.SK_MEMINFO_RCVBUF] / 2), DropCount: int64(values[unix.SK_MEMINFO_DROPS])}
}

func (c *batchConn) Write(trains []Train) error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	now := time.Now()
	for _, train := range trains {
		if !c.isIPv6 && !train.Address.Addr().Is4() {
			continue
		}
		if train.SegmentSize <= 0 {
			train.SegmentSize = len(train.Data)
		}
		if err := c.queueMessage(message{train, c.sources.selectSource(train.Address, now)}); err != nil {
			return err
		}
	}
	return c.flushMessages()
}

func (c *batchConn) queueMessage(m message) error {
	limit := m.SegmentSize
	if c.useGSO {
		limit *= maxSegments
	}
	for data := m.Data; len(data) > 0; data = data[len(m.Data):] {
		if len(c.pending) == batchSize || c.needsOtherFragmentation(m.SegmentSize) {
			if err := c.flushMessages(); err != nil {
				return err
			}
			c.selectFragmentation(m.SegmentSize)
		}
		m.Data = data[:min(len(data), limit)]
		c.encodeMessage(len(c.pending), m)
		c.pending = append(c.pending, m)
	}
	return nil
}

func (c *batchConn) encodeMessage(index int, m message) {
	b := c.send
	header := b.setMessage(index, m.Data, encodeAddress(&b.addresses[index], m.Address, c.isIPv6))
	controls := b.controls[index].getBytes()[:0]
	if len(m.Data) > m.SegmentSize {
		controls = appendControl(controls, unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(m.SegmentSize))
	}
	switch {
	case !m.source.IsValid():
	case c.isIPv6:
		controls = appendControl(controls, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: m.source.As16()})
	default:
		controls = appendControl(controls, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: m.source.As4()})
	}
	header.Control = unsafe.SliceData(controls)
	header.SetControllen(len(controls))
}

func (c *batchConn) flushMessages() error {
	pending := c.pending
	c.pending = c.pending[:0]
	for index := 0; index < len(pending); {
		count, err := c.sendMessages(index, len(pending))
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			// EIO means that the device cannot segment.
			c.useGSO = c.useGSO && !errors.Is(err, unix.EIO)
			c.resendMessage(index, pending[index])
			count = 1
		}
		index += count
	}
	return nil
}

// sendMessages returns how many of the messages from start to end were sent, or the error of the first.
func (c *batchConn) sendMessages(start, end int) (count int, err error) {
	b := c.send
	b.start, b.end = start, end
	if c.raw.Write(b.invoke) != nil {
		return 0, net.ErrClosed
	}
	if b.errno != 0 {
		return 0, b.errno
	}
	return b.count, nil
}

// resendMessage sends the datagrams of a failed message one by one, since the error may concern only
// some. It also tries without the source address, which the host may have lost.
func (c *batchConn) resendMessage(index int, m message) {
	for datagram := range slices.Chunk(m.Data, m.SegmentSize) {
		m.Data = datagram
		for _, source := range slices.Compact([]netip.Addr{m.source, {}}) {
			c.encodeMessage(index, message{m.Train, source})
			if _, err := c.sendMessages(index, index+1); err == nil {
				break
			}
		}
	}
}

func encodeAddress(raw *unix.RawSockaddrInet6, address netip.AddrPort, isIPv6 bool) (size uint32) {
	*raw = unix.RawSockaddrInet6{}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:], address.Port())
	if isIPv6 {
		raw.Family, raw.Addr = unix.AF_INET6, address.Addr().As16()
		return unix.SizeofSockaddrInet6
	}
	raw.Family = unix.AF_INET
	(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr = address.Addr().As4()
	return unix.SizeofSockaddrInet4
}

func decodeAddress(raw *unix.RawSockaddrInet6) netip.AddrPort {
	port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:])
	if raw.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(raw.Addr).Unmap(), port)
}
