package netem

import (
	"net"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// socketBufferSize bounds the unread IP bytes of a running host.
	socketBufferSize = 8 << 20
	// A datagram that is later than staleAge was held while the process was paused. Such
	// datagrams may fill only pausedBufferSize, the default socket buffer of Linux.
	staleAge         = 250 * time.Millisecond
	pausedBufferSize = 208 << 10
	// maxReadBatch bounds the result of one Read, as the batch size of a real socket does.
	maxReadBatch = 256
)

// Read implements udp.Conn. Each train holds one datagram.
func (h *Host) Read() ([]udp.Train, error) {
	for _, p := range h.lastRead {
		packetPool.Put(p)
	}
	clear(h.lastRead)
	clear(h.trains)
	h.lastRead, h.trains = h.lastRead[:0], h.trains[:0]
	for !h.takeUnread() {
		if _, isOpen := <-h.readable; !isOpen {
			return nil, net.ErrClosed
		}
	}
	for _, p := range h.lastRead {
		h.trains = append(h.trains, udp.Train{
			Address: p.source, Data: p.buffer[:p.size], SegmentSize: p.size, ReceivedAt: h.network.epoch.Add(p.departure),
		})
	}
	return h.trains, nil
}

// takeUnread reports whether Read has a reason to return.
func (h *Host) takeUnread() bool {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if len(h.unread) == 0 && !h.hasAlarmExpired {
		h.network.resumeScheduling()
		return false
	}
	count := min(len(h.unread), maxReadBatch)
	h.lastRead = append(h.lastRead, h.unread[:count]...)
	h.unread, h.hasAlarmExpired = slices.Delete(h.unread, 0, count), false
	for _, p := range h.lastRead {
		h.unreadBytes -= p.size + ipOverhead
	}
	return true
}

func (h *Host) signalReadable() {
	select {
	case h.readable <- struct{}{}:
	default:
	}
}

// getNextDue returns when deliverDue next has work. Arrivals need no alarm of their own, because
// admitArrivals processes each at its own virtual time.
func (h *Host) getNextDue() instant {
	if len(h.queued) > 0 {
		return h.queued[0].departure
	}
	if len(h.inTransit.entries) > 0 {
		first := h.inTransit.entries[0]
		return first.time + h.down.getServiceTime(first.packet.size+ipOverhead)
	}
	return never
}

// admitArrivals moves the datagrams that have reached the downlink by now into its queue.
func (h *Host) admitArrivals(now instant) {
	for len(h.inTransit.entries) > 0 && h.inTransit.entries[0].time <= now {
		first := h.inTransit.pop()
		if h.lastArrivals[first.packet.source] == first.time {
			delete(h.lastArrivals, first.packet.source)
		}
		if h.passDownlink(first.time, first.packet) {
			h.queued = append(h.queued, first.packet)
		} else {
			packetPool.Put(first.packet)
		}
	}
}

func (h *Host) passDownlink(arrival instant, p *packet) bool {
	if h.link.Outage || h.partition.Inbound && h.partition.contains(p.source.Addr()) {
		h.stats.BlockedDrops++
		return false
	}
	ok := h.passMTU(p.size + ipOverhead)
	if ok {
		p.departure, ok = h.down.forward(arrival, p.size+ipOverhead)
	}
	switch {
	case !ok:
	case h.nat != nil && !h.nat.allowsInbound(p.departure, p.source, p.port):
		h.stats.NATFilterDrops++
	case h.nat == nil && p.port != h.port:
		h.network.stats.UnroutablePackets++
	default:
		return true
	}
	return false
}

// deliverDue moves the datagrams that have left the downlink by now into the socket buffer, and
// reports whether there were any.
func (h *Host) deliverDue(now instant) bool {
	h.admitArrivals(now)
	count := 0
	for ; count < len(h.queued) && h.queued[count].departure <= now; count++ {
		h.deliverPacket(now, h.queued[count])
	}
	if count == 0 {
		return false
	}
	h.queued = slices.Delete(h.queued, 0, count)
	h.signalReadable()
	return true
}

func (h *Host) deliverPacket(now instant, p *packet) {
	stats, size := &h.network.stats, p.size+ipOverhead
	fits := h.unreadBytes+size <= socketBufferSize
	switch lateness := now - p.departure; {
	case lateness > staleAge:
		stats.StalePackets++
		fits = h.unreadBytes+size <= pausedBufferSize
	case fits:
		stats.Lateness.Record(lateness)
	default:
		stats.OverflowPackets++
	}
	if !fits {
		packetPool.Put(p)
		return
	}
	h.unread = append(h.unread, p)
	h.unreadBytes += size
	h.stats.ReceivedPackets++
	h.stats.ReceivedBytes += int64(size)
}
