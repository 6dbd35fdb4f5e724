package netem

import (
	"net/netip"
	"time"
)

// underlayBufferSize is requested for the real socket; the kernel may grant less.
const underlayBufferSize = 4 << 20

// alarmGrid aligns the alarms of all networks that have an Underlay. Processes then share a core's
// timer interrupts and idle periods. In virtual time, only work that is due at the same instant runs
// in parallel.
const alarmGrid = time.Millisecond

// driver is the clock and the real socket of a Network. It calls the advance function that it
// was started with when the alarm expires, and may call it at any other time. Only send and
// close run without the Network's mutex.
type driver interface {
	// setAlarm replaces the alarm. A delay that is not positive expires at once.
	setAlarm(delay time.Duration)
	// watchSocket requests one call of advance when a frame arrives.
	watchSocket()
	// drain passes each received frame to accept, without blocking.
	drain(accept func(frame []byte, arrival time.Time))
	send(destination netip.AddrPort, frame []byte)
	countDrops() int64
	getAddress() netip.AddrPort
	// close returns once advance is no longer running.
	close() error
}

// timerDriver drives a Network that has no underlay.
type timerDriver struct {
	timer         *time.Timer
	stop, stopped chan struct{}
}

func startTimerDriver(advance func()) *timerDriver {
	d := &timerDriver{timer: time.NewTimer(time.Hour), stop: make(chan struct{}), stopped: make(chan struct{})}
	d.timer.Stop()
	go func() {
		defer close(d.stopped)
		for {
			select {
			case <-d.timer.C:
				advance()
			case <-d.stop:
				return
			}
		}
	}()
	return d
}

func (d *timerDriver) setAlarm(delay time.Duration) { d.timer.Reset(delay) }
func (*timerDriver) watchSocket()                   {}
func (*timerDriver) drain(func([]byte, time.Time))  {}
func (*timerDriver) send(netip.AddrPort, []byte)    {}
func (*timerDriver) countDrops() int64              { return 0 }
func (*timerDriver) getAddress() netip.AddrPort     { return netip.AddrPort{} }

func (d *timerDriver) close() error {
	close(d.stop)
	<-d.stopped
	return nil
}
