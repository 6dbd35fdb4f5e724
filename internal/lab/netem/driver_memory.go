package netem

import (
	"net/netip"
	"sync"
	"time"
)

// Fabric replaces the real sockets of Networks that share one process, as under testing/synctest.
// The zero value is ready for use.
type Fabric struct {
	drivers sync.Map // netip.AddrPort to *memoryDriver
}

// SetBlocked makes the Network at address lose all that it sends and receives.
func (f *Fabric) SetBlocked(address netip.AddrPort, isBlocked bool) {
	if d := f.findDriver(address); d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.isBlocked = isBlocked
	}
}

func (f *Fabric) findDriver(address netip.AddrPort) *memoryDriver {
	value, _ := f.drivers.Load(address)
	d, _ := value.(*memoryDriver)
	return d
}

type queuedFrame struct {
	buffer  *outbox
	arrival time.Time
}

// memoryDriver drives a Network whose underlay is a Fabric.
type memoryDriver struct {
	*timerDriver
	fabric  *Fabric
	address netip.AddrPort

	mutex                 sync.Mutex // guards the fields below
	inbox                 []queuedFrame
	alarm                 time.Time // zero when none is set
	isWatching, isBlocked bool
}

func startMemoryDriver(fabric *Fabric, address netip.AddrPort, advance func()) *memoryDriver {
	d := &memoryDriver{timerDriver: startTimerDriver(advance), fabric: fabric, address: address, isWatching: true}
	fabric.drivers.Store(address, d)
	return d
}

func (d *memoryDriver) setAlarm(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.alarm = time.Now().Add(delay)
	d.resetTimer()
}

// resetTimer sets the one timer for the alarm, or for the frames that a watcher waits for.
func (d *memoryDriver) resetTimer() {
	due := d.alarm
	if d.isWatching && len(d.inbox) > 0 {
		due = time.Now()
	}
	if !due.IsZero() {
		d.timer.Reset(time.Until(due.Add(alarmGrid - 1).Truncate(alarmGrid)))
	}
}

func (d *memoryDriver) watchSocket() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isWatching = true
	d.resetTimer()
}

func (d *memoryDriver) drain(accept func([]byte, time.Time)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, frame := range d.inbox {
		accept(frame.buffer.data, frame.arrival)
		outboxPool.Put(frame.buffer)
	}
	clear(d.inbox)
	d.inbox, d.isWatching = d.inbox[:0], false
	if !d.alarm.After(time.Now()) {
		d.alarm = time.Time{}
	}
	d.resetTimer()
}

func (d *memoryDriver) send(destination netip.AddrPort, frame []byte) {
	d.mutex.Lock()
	isBlocked := d.isBlocked
	d.mutex.Unlock()
	receiver := d.fabric.findDriver(destination)
	if isBlocked || receiver == nil {
		return
	}
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	if receiver.isBlocked {
		return
	}
	buffer, _ := outboxPool.Get().(*outbox)
	buffer.data = append(buffer.data[:0], frame...)
	if receiver.inbox = append(receiver.inbox, queuedFrame{buffer, time.Now()}); receiver.isWatching && len(receiver.inbox) == 1 {
		receiver.resetTimer()
	}
}

func (d *memoryDriver) getAddress() netip.AddrPort { return d.address }

func (d *memoryDriver) close() error {
	d.fabric.drivers.CompareAndDelete(d.address, d)
	return d.timerDriver.close()
}
