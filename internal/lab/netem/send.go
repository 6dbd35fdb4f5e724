package netem

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// outbox collects the frames of one Write, so that they are sent with no lock held.
type outbox struct {
	data   []byte
	frames []frameBounds
}

type frameBounds struct {
	destination netip.AddrPort
	start, end  int
}

var outboxPool = sync.Pool{New: func() any { return new(outbox) }}

func (o *outbox) add(underlay *Underlay, destination netip.AddrPort, r record) {
	last := len(o.frames) - 1
	if last < 0 || o.frames[last].destination != destination ||
		len(o.data)-o.frames[last].start+recordHeaderSize+len(r.payload) > underlay.MaxDatagramSize {
		o.frames = append(o.frames, frameBounds{destination: destination, start: len(o.data)})
		o.data = appendFrameHeader(o.data, underlay.RunID)
		last++
	}
	o.data = appendRecord(o.data, r)
	o.frames[last].end = len(o.data)
}

// Write implements udp.Conn. It never blocks: a full uplink queue drops, as a router's does.
func (h *Host) Write(trains []udp.Train) error {
	n := h.network
	output, _ := outboxPool.Get().(*outbox)
	defer outboxPool.Put(output)
	output.data, output.frames = output.data[:0], output.frames[:0]

	n.mutex.Lock()
	if h.isClosed {
		n.mutex.Unlock()
		return net.ErrClosed
	}
	now := n.getTime()
	for _, train := range trains {
		h.sendTrain(now, train, output)
	}
	n.mutex.Unlock()

	for _, frame := range output.frames {
		n.driver.send(frame.destination, output.data[frame.start:frame.end])
	}
	return nil
}

func (h *Host) sendTrain(now instant, train udp.Train, output *outbox) {
	n := h.network
	localHost := n.hosts[train.Address.Addr()]
	underlayAddress, isRemote := n.locateRemote(train.Address.Addr())
	for payload := range slices.Chunk(train.Data, cmp.Or(train.SegmentSize, maxFrameSize)) {
		r, ok := h.passUplink(now, train.Address, payload)
		switch {
		case !ok:
		case isRemote:
			output.add(n.config.Underlay, underlayAddress, r)
		default:
			n.acceptRecord(now, r)
		}
	}
	if localHost != nil {
		n.lowerAlarm(now, n.getDeliveryTime(localHost.getNextDue()))
	}
}

// locateRemote returns the real address of the process that owns address, if it is another one.
func (n *Network) locateRemote(address netip.Addr) (netip.AddrPort, bool) {
	process, isEmulated := GetProcess(address)
	if underlay := n.config.Underlay; underlay != nil && isEmulated && process != underlay.Process {
		underlayAddress, ok := underlay.Locate(process)
		return underlayAddress, ok && underlayAddress.Addr().Is4()
	}
	return netip.AddrPort{}, false
}

func (h *Host) passUplink(now instant, destination netip.AddrPort, payload []byte) (record, bool) {
	size := len(payload) + ipOverhead
	h.stats.SentPackets++
	h.stats.SentBytes += int64(size)
	h.network.stats.SentPackets++
	h.network.stats.SentBytes += int64(size)
	isPartitioned := h.partition.Outbound && h.partition.contains(destination.Addr())
	if h.dropHook != nil && h.dropHook(destination, payload) || h.link.Outage || isPartitioned {
		h.stats.BlockedDrops++
		return record{}, false
	}
	if !h.passMTU(size) {
		return record{}, false
	}
	port := h.port
	if h.nat != nil {
		var isMapped bool
		if port, isMapped = h.nat.mapOutbound(now, destination); !isMapped {
			h.stats.NATTableDrops++
			return record{}, false
		}
		h.stats.PeakNATMappings = max(h.stats.PeakNATMappings, len(h.nat.mappings))
	}
	departure, ok := h.up.forward(now, size)
	if !ok {
		return record{}, false
	}
	departure, isReordered := h.applyJitter(departure)
	return record{
		source:      netip.AddrPortFrom(h.address, port),
		destination: destination,
		region:      uint8(h.link.Region),
		delay:       departure + h.link.Delay - now,
		isReordered: isReordered,
		payload:     payload,
	}, true
}

func (h *Host) passMTU(size int) bool {
	if size > cmp.Or(h.link.MTU, maxMTU) {
		h.stats.MTUDrops++
		return false
	}
	return true
}

// applyJitter returns departure after jitter and reordering.
func (h *Host) applyJitter(departure instant) (_ instant, isReordered bool) {
	if h.link.Jitter > 0 {
		departure = max(departure+time.Duration(h.random.Int64N(int64(h.link.Jitter))), h.jitterFloor)
		h.jitterFloor = departure
	}
	if h.link.ReorderRatio > 0 && h.random.Float64() < h.link.ReorderRatio {
		return departure + cmp.Or(h.link.ReorderDelay, defaultReorderDelay), true
	}
	return departure, false
}
