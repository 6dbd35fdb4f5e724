package netem

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// maxLookahead bounds how long frames stay in the kernel's socket buffer.
const maxLookahead = 25 * time.Millisecond

// wakeupState decides when a Network's process wakes. A wakeup with cold caches costs more than
// dozens of packets, so each one serves every delivery, alarm and arrival that is due.
type wakeupState struct {
	// alarm is when the driver next calls advance.
	alarm                     instant
	lastAdvance, lastDelivery instant
	// lookahead is a lower bound of the delay that remains for any frame on arrival.
	lookahead time.Duration
	// arrivals holds the times of the latest two frames, the older first.
	arrivals [2]instant
	// isSuspended is set while the only host's reader runs. It will probably replace its alarm,
	// and setting the driver's alarm is a system call, so that waits until the reader blocks.
	isSuspended bool
}

func newWakeupState() wakeupState {
	const longAgo = -time.Hour
	return wakeupState{alarm: never, lastAdvance: longAgo, lastDelivery: longAgo, lookahead: maxLookahead, arrivals: [2]instant{longAgo, longAgo}}
}

// AlarmHost is a Host whose alarm shares the wakeups of its Network. The alarm of a busy process is
// up to half of Config.Tick late. Its owner must keep calling Read.
type AlarmHost struct{ *Host }

var _ udp.AlarmConn = AlarmHost{}

// SetAlarm implements udp.AlarmConn.
func (h AlarmHost) SetAlarm(delay time.Duration) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if h.isClosed {
		return
	}
	h.hasAlarm = true
	now := n.getTime()
	h.alarm = now + min(delay, never-now)
	h.activate()
	if !n.wakeups.isSuspended {
		n.lowerAlarm(now, n.getAlarmTime(h.alarm))
	}
}

func (h *Host) activate() {
	if !h.isActive {
		h.isActive = true
		h.network.activeHosts = append(h.network.activeHosts, h)
	}
}

// advance reads the underlay, and delivers the datagrams and alarms that are due.
func (n *Network) advance() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return
	}
	n.driver.drain(n.frameHandler)
	w, now := &n.wakeups, n.getTime()
	if w.lastAdvance = now; now >= w.alarm {
		w.alarm = never
	}
	for _, host := range n.activeHosts {
		if host.deliverDue(now) {
			w.lastDelivery = now
		}
		if host.alarm <= now {
			host.alarm, host.hasAlarmExpired = never, true
			host.signalReadable()
		}
		w.isSuspended = host.hasAlarm && len(n.hosts) == 1 && (host.hasAlarmExpired || len(host.unread) > 0)
	}
	if !w.isSuspended {
		n.scheduleWakeup(now)
	}
}

func (n *Network) resumeScheduling() {
	if n.wakeups.isSuspended && !n.isClosed {
		n.wakeups.isSuspended = false
		n.scheduleWakeup(n.getTime())
	}
}

func (n *Network) scheduleWakeup(now instant) {
	w, due, hostAlarm := &n.wakeups, never, never
	n.activeHosts = slices.DeleteFunc(n.activeHosts, func(host *Host) bool {
		hostDue := host.getNextDue()
		due, hostAlarm = min(due, hostDue), min(hostAlarm, host.alarm)
		host.isActive = min(hostDue, host.alarm) != never
		return !host.isActive
	})
	// A delivery waits for an alarm that follows within a tick.
	wakeup := n.getAlarmTime(hostAlarm)
	if wakeup-n.config.Tick > due {
		wakeup = n.getDeliveryTime(due)
	}
	// No unread frame is a tick overdue before pollTime. A stream is polled, because a wakeup for
	// each arrival would cost more.
	pollTime := w.lastAdvance + w.lookahead + n.config.Tick
	if w.arrivals[0] > w.lastAdvance-w.lookahead-n.config.Tick {
		wakeup = min(wakeup, pollTime)
	}
	if wakeup != w.alarm && wakeup != never {
		w.alarm = wakeup
		n.driver.setAlarm(wakeup - now)
	}
	if w.alarm > pollTime {
		n.driver.watchSocket()
	}
}

func (n *Network) getDeliveryTime(due instant) instant {
	return max(due, n.wakeups.lastDelivery+n.config.Tick)
}

func (n *Network) getAlarmTime(alarm instant) instant {
	return max(alarm, n.wakeups.lastAdvance+n.config.Tick/2)
}

// lowerAlarm makes the process wake no later than wakeup.
func (n *Network) lowerAlarm(now, wakeup instant) {
	if wakeup < n.wakeups.alarm {
		n.wakeups.alarm = wakeup
		n.driver.setAlarm(wakeup - now)
	}
}
