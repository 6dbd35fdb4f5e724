package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// batchSize is the number of messages per recvmmsg or sendmmsg call.
	batchSize = 16
	// receiveBufferSize holds the largest train that GRO builds.
	receiveBufferSize = 64 << 10
	// maxSegments is UDP_MAX_SEGMENTS in kernels before 6.9.
	maxSegments = 64
)

// multiMessageHeader is struct mmsghdr.
type multiMessageHeader struct {
	header unix.Msghdr
	length uint32
}

// segmentControl is a UDP_SEGMENT (uint16) control message.
type segmentControl struct {
	header unix.Cmsghdr
	value  [8]byte
}

// receiveControl has room for an SO_TIMESTAMPNS and a UDP_GRO control message.
type receiveControl [8]uint64

// batch is the argument and result of one recvmmsg or sendmmsg call.
type batch struct {
	headers   [batchSize]multiMessageHeader
	vectors   [batchSize]unix.Iovec
	addresses [batchSize]unix.RawSockaddrInet6
	controls  [batchSize]segmentControl

	start, end int
	count      int
	errno      syscall.Errno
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
		return errno != unix.EAGAIN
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
	portableConn
	raw    syscall.RawConn
	isIPv6 bool

	// Owned by the goroutine that calls Read. buffers grows only when a read fills it, so an
	// idle socket holds two.
	receive  *batch
	buffers  [][]byte
	received []Train
	controls [batchSize]receiveControl

	sendMutex sync.Mutex
	send      *batch
	pending   []Train // the messages in send
	useGSO    bool
}

func newPlatformConn(socket *net.UDPConn) Conn {
	raw, err := socket.SyscallConn()
	if err != nil {
		return &portableConn{socket: socket}
	}
	c := &batchConn{raw: raw, receive: newBatch(unix.SYS_RECVMMSG), send: newBatch(unix.SYS_SENDMMSG)}
	c.socket = socket
	_ = raw.Control(func(descriptor uintptr) {
		domain, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DOMAIN)
		c.isIPv6 = domain == unix.AF_INET6
		_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		c.useGSO = err == nil
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
	return c
}

// disableFragmentation makes an oversized path MTU probe fail instead of arriving in fragments.
func disableFragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}

func (c *batchConn) Read() ([]Train, error) {
	b := c.receive
	for {
		if len(c.received) == len(c.buffers) && len(c.buffers) < batchSize {
			c.buffers = append(c.buffers, make([]byte, receiveBufferSize))
		}
		for index, buffer := range c.buffers {
			header := b.setMessage(index, buffer, unix.SizeofSockaddrInet6)
			header.Control = (*byte)(unsafe.Pointer(&c.controls[index]))
			header.SetControllen(int(unsafe.Sizeof(receiveControl{})))
		}
		b.end, c.received = len(c.buffers), c.received[:0]
		if err := c.raw.Read(b.invoke); err != nil {
			return nil, net.ErrClosed
		}
		now := time.Now()
		for index := 0; b.errno == 0 && index < b.count; index++ {
			size := int(b.headers[index].length)
			train := Train{Address: decodeAddress(&b.addresses[index]), Data: c.buffers[index][:size], SegmentSize: size}
			header := &b.headers[index].header
			applyControls(&train, unsafe.Slice(header.Control, header.Controllen), now)
			if size > 0 {
				c.received = append(c.received, train)
			}
		}
		if len(c.received) > 0 {
			return c.received, nil
		}
	}
}

// applyControls takes the segment size and the arrival time from the control messages of a train.
func applyControls(train *Train, controls []byte, now time.Time) {
	for len(controls) >= unix.SizeofCmsghdr {
		header := (*unix.Cmsghdr)(unsafe.Pointer(&controls[0]))
		data := controls[unix.CmsgLen(0):header.Len]
		if header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO {
			train.SegmentSize = int(binary.NativeEndian.Uint32(data))
		} else if header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS {
			// The timestamp is on the wall clock. Its age converts it to the monotonic clock, unless
			// the wall clock has just been stepped.
			if age := time.Duration(now.UnixNano() - (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()); age >= 0 && age < time.Second {
				train.ReceivedAt = now.Add(-age)
			}
		}
		controls = controls[min(unix.CmsgSpace(len(data)), len(controls)):]
	}
}

func (c *batchConn) Write(trains []Train) error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	for _, train := range trains {
		if !c.isIPv6 && !train.Address.Addr().Is4() {
			continue
		}
		if train.SegmentSize <= 0 {
			train.SegmentSize = len(train.Data)
		}
		limit := train.SegmentSize
		if c.useGSO {
			limit *= maxSegments
		}
		for data := train.Data; len(data) > 0; data = data[len(train.Data):] {
			train.Data = data[:min(len(data), limit)]
			c.addMessage(train)
			if len(c.pending) == batchSize {
				if err := c.flushMessages(); err != nil {
					return err
				}
			}
		}
	}
	return c.flushMessages()
}

func (c *batchConn) addMessage(train Train) {
	b, index := c.send, len(c.pending)
	c.pending = append(c.pending, train)
	header := b.setMessage(index, train.Data, encodeAddress(&b.addresses[index], train.Address, c.isIPv6))
	if len(train.Data) > train.SegmentSize {
		control := &b.controls[index]
		control.header.Level, control.header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
		control.header.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(control.value[:], uint16(train.SegmentSize))
		header.Control = (*byte)(unsafe.Pointer(control))
		header.SetControllen(unix.CmsgSpace(2))
	}
}

func (c *batchConn) flushMessages() error {
	b, pending := c.send, c.pending
	c.pending = c.pending[:0]
	for b.start, b.end = 0, len(pending); b.start < b.end; {
		if err := c.raw.Write(b.invoke); err != nil {
			return net.ErrClosed
		}
		if b.errno == 0 {
			b.start += b.count
			continue
		}
		// The first message failed. EIO means that the device cannot segment; other errors may
		// concern only some of a train's datagrams.
		if train := pending[b.start : b.start+1]; len(train[0].Data) > train[0].SegmentSize {
			c.useGSO = c.useGSO && b.errno != unix.EIO
			if err := c.portableConn.Write(train); err != nil {
				return err
			}
		}
		b.start++
	}
	return nil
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
