package netem

import (
	"net/netip"
	"sync"
)

// packet is a datagram on the receiving side.
type packet struct {
	source    netip.AddrPort
	port      uint16 // of the destination
	size      int
	departure instant // from the downlink
	buffer    [maxPayloadSize]byte
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

func newPacket(r record) *packet {
	p, _ := packetPool.Get().(*packet)
	p.source, p.port, p.size = r.source, r.destination.Port(), copy(p.buffer[:], r.payload)
	return p
}

// arrivalHeap orders packets by arrival time, then by insertion. It does not use container/heap,
// whose interface conversions would allocate for every packet.
type arrivalHeap struct {
	entries      []arrival
	nextSequence uint64
}

type arrival struct {
	time     instant
	sequence uint64
	packet   *packet
}

func (a arrival) precedes(b arrival) bool {
	return a.time < b.time || a.time == b.time && a.sequence < b.sequence
}

func (h *arrivalHeap) push(p *packet, time instant) {
	entry := arrival{time: time, sequence: h.nextSequence, packet: p}
	h.nextSequence++
	index := len(h.entries)
	h.entries = append(h.entries, entry)
	for parent := (index - 1) / 2; index > 0 && entry.precedes(h.entries[parent]); parent = (index - 1) / 2 {
		h.entries[index], index = h.entries[parent], parent
	}
	h.entries[index] = entry
}

func (h *arrivalHeap) pop() arrival {
	first, count := h.entries[0], len(h.entries)-1
	last, index := h.entries[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && h.entries[child+1].precedes(h.entries[child]) {
			child++
		}
		if last.precedes(h.entries[child]) {
			break
		}
		h.entries[index], index = h.entries[child], child
	}
	h.entries[index] = last
	h.entries[count] = arrival{}
	h.entries = h.entries[:count]
	return first
}
