//go:build !linux || !(amd64 || arm64)

package netem

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// socketDriver is the portable driver. It wakes for every frame, cannot see the kernel's drops,
// and after a pause takes a whole socket buffer of old frames for new ones.
type socketDriver struct {
	*timerDriver
	conn      *net.UDPConn
	reader    sync.WaitGroup
	received  chan []byte
	sendDrops atomic.Int64
}

func startSocketDriver(address netip.AddrPort, advance func()) (driver, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(conn.SetReadBuffer(underlayBufferSize), conn.SetWriteBuffer(underlayBufferSize)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	d := &socketDriver{timerDriver: startTimerDriver(advance), conn: conn, received: make(chan []byte, 1)}
	d.reader.Go(func() {
		buffer := make([]byte, maxFrameSize)
		for {
			size, err := conn.Read(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				select {
				case d.received <- slices.Clone(buffer[:size]):
				default: // only after the Network has closed
				}
				advance()
			}
		}
	})
	return d, nil
}

func (d *socketDriver) drain(accept func([]byte, time.Time)) {
	select {
	case frame := <-d.received:
		accept(frame, time.Now())
	default:
	}
}

func (d *socketDriver) send(destination netip.AddrPort, frame []byte) {
	if _, err := d.conn.WriteToUDPAddrPort(frame, destination); err != nil {
		d.sendDrops.Add(1)
	}
}

func (d *socketDriver) countDrops() int64 { return d.sendDrops.Load() }

func (d *socketDriver) getAddress() netip.AddrPort {
	address, _ := d.conn.LocalAddr().(*net.UDPAddr)
	return address.AddrPort()
}

func (d *socketDriver) close() error {
	err := d.conn.Close()
	d.reader.Wait()
	return errors.Join(err, d.timerDriver.close())
}
