//go:build amd64 || arm64

package netem

import (
	"errors"
	"math/bits"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const receiveBatchSize = 4

// socketDriver minimizes wakeups, which dominate the cost of a thousand lightly loaded processes:
//
//   - The socket is outside Go's poller, which would wake a thread for every arrival. It is in a
//     nested one-shot epoll set that is armed only when no alarm is near. Kernel timestamps
//     keep delays exact however late a frame is read.
//   - The alarm is a timerfd. Go's timers round to milliseconds and can wake twice.
//   - No call blocks, so all are raw system calls, which do not wake the runtime's monitor thread.
type socketDriver struct {
	socket, timer, poller int
	files                 []*os.File // own timer and poller
	watchers              sync.WaitGroup
	address               netip.AddrPort
	// epochReading is CLOCK_MONOTONIC at epoch, or just after it, so that no alarm expires early.
	epoch        time.Time
	epochReading time.Duration
	isWatching   atomic.Bool
	sendDrops    atomic.Int64
	// socketLock keeps close from freeing the descriptor for reuse while send uses it.
	socketLock sync.RWMutex

	// Used by drain.
	messages   [receiveBatchSize]receivedMessage
	vectors    [receiveBatchSize]unix.Iovec
	timestamps [receiveBatchSize]timestampMessage
	buffers    [receiveBatchSize][maxFrameSize]byte
}

// receivedMessage is struct mmsghdr.
type receivedMessage struct {
	header unix.Msghdr
	size   uint32
}

type timestampMessage struct {
	header unix.Cmsghdr
	time   unix.Timespec
}

func startSocketDriver(address netip.AddrPort, advance func()) (driver, error) {
	d := &socketDriver{socket: -1}
	if err := d.open(address, advance); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func (d *socketDriver) open(address netip.AddrPort, advance func()) (err error) {
	if err := d.openSocket(address); err != nil {
		return err
	}
	var reading unix.Timespec
	d.epoch = time.Now()
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
		return os.NewSyscallError("clock_gettime", err)
	}
	d.epochReading = time.Duration(reading.Nano())
	if d.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	timerFile := d.adoptDescriptor(d.timer)
	if d.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	pollerFile := d.adoptDescriptor(d.poller)
	if err := unix.EpollCtl(d.poller, unix.EPOLL_CTL_ADD, d.socket, &unix.EpollEvent{}); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	d.watchFile(timerFile, advance)
	d.watchFile(pollerFile, func() {
		var event unix.EpollEvent
		count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(d.poller), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		if count == 1 {
			d.isWatching.Store(false)
			advance()
		}
	})
	return nil
}

func (d *socketDriver) openSocket(address netip.AddrPort) (err error) {
	if d.socket, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("socket", err)
	}
	options := map[int]int{unix.SO_RCVBUF: underlayBufferSize, unix.SO_SNDBUF: underlayBufferSize, unix.SO_TIMESTAMPNS: 1}
	for option, value := range options {
		if err := unix.SetsockoptInt(d.socket, unix.SOL_SOCKET, option, value); err != nil {
			return os.NewSyscallError("setsockopt", err)
		}
	}
	if err := unix.Bind(d.socket, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return os.NewSyscallError("bind", err)
	}
	bound, err := unix.Getsockname(d.socket)
	if bound, ok := bound.(*unix.SockaddrInet4); ok {
		d.address = netip.AddrPortFrom(address.Addr(), uint16(bound.Port))
	}
	for index := range d.messages {
		d.vectors[index] = unix.Iovec{Base: &d.buffers[index][0], Len: maxFrameSize}
		d.messages[index].header = unix.Msghdr{Iov: &d.vectors[index], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&d.timestamps[index]))}
	}
	return os.NewSyscallError("getsockname", err)
}

// adoptDescriptor registers a descriptor with Go's poller, which takes only non-blocking ones.
func (d *socketDriver) adoptDescriptor(descriptor int) *os.File {
	_ = unix.SetNonblock(descriptor, true) // cannot fail on an open descriptor
	file := os.NewFile(uintptr(descriptor), "netem")
	d.files = append(d.files, file)
	return file
}

// watchFile calls handle once now and again for every readiness edge, until file is closed.
func (d *socketDriver) watchFile(file *os.File, handle func()) {
	d.watchers.Go(func() {
		if conn, err := file.SyscallConn(); err == nil {
			_ = conn.Read(func(uintptr) bool { handle(); return false }) // ends with os.ErrClosed
		}
	})
}

func (d *socketDriver) setAlarm(delay time.Duration) {
	expiry := d.epochReading + time.Since(d.epoch)
	if delay > 0 {
		expiry = (expiry + delay + alarmGrid - 1).Truncate(alarmGrid)
	}
	value := unix.ItimerSpec{Value: unix.NsecToTimespec(expiry.Nanoseconds())}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(d.timer), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&value)), 0, 0, 0)
}

func (d *socketDriver) watchSocket() {
	if !d.isWatching.Swap(true) {
		_ = unix.EpollCtl(d.poller, unix.EPOLL_CTL_MOD, d.socket, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	}
}

func (d *socketDriver) drain(accept func([]byte, time.Time)) {
	for {
		for index := range d.messages {
			d.messages[index].header.Controllen = uint64(unsafe.Sizeof(timestampMessage{}))
		}
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(d.socket), uintptr(unsafe.Pointer(&d.messages)), receiveBatchSize, 0, 0, 0)
		if errno != 0 {
			return
		}
		now := time.Now()
		for index, message := range d.messages[:count] {
			// The timestamp is on the wall clock; its age converts it to the monotonic clock.
			var age time.Duration
			if message.header.Controllen > 0 {
				age = max(time.Duration(now.UnixNano()-d.timestamps[index].time.Nano()), 0)
			}
			accept(d.buffers[index][:message.size], now.Add(-age))
		}
		if count < receiveBatchSize {
			return
		}
	}
}

func (d *socketDriver) send(destination netip.AddrPort, frame []byte) {
	// The port is in network byte order, and both supported architectures are little-endian.
	address := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: bits.ReverseBytes16(destination.Port()), Addr: destination.Addr().As4()}
	d.socketLock.RLock()
	defer d.socketLock.RUnlock()
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(d.socket), uintptr(unsafe.Pointer(&frame[0])), uintptr(len(frame)),
		0, uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet4)
	if errno != 0 {
		d.sendDrops.Add(1)
	}
}

func (d *socketDriver) countDrops() int64 {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(d.socket), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	return int64(memory[unix.SK_MEMINFO_DROPS]) + d.sendDrops.Load()
}

func (d *socketDriver) getAddress() netip.AddrPort { return d.address }

func (d *socketDriver) close() (err error) {
	for _, file := range d.files {
		err = errors.Join(err, file.Close())
	}
	d.watchers.Wait()
	d.socketLock.Lock()
	defer d.socketLock.Unlock()
	if d.socket >= 0 {
		err = errors.Join(err, unix.Close(d.socket))
		d.socket = -1
	}
	return err
}
