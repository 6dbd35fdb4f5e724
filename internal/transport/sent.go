package transport

import (
	"slices"
	"sync"
	"time"
)

// sentFrame is what to do when a packet is acknowledged or lost: part's bytes in span, or, if part
// is nil, a control frame.
type sentFrame struct {
	part    *outgoingPart
	span    span
	control controlFrame
}

// sentPacket records an ack-eliciting packet, or a run of count packets from number on. A run has one frame.
type sentPacket struct {
	next          *sentPacket
	number, count int
	// size is the IP bytes of each packet.
	size int
	// pacedAt is the pacer's virtual time, which spreads the packets of one burst. It grows by spacing along a run.
	sentAt, pacedAt              instant
	spacing                      time.Duration
	uplinkInterval, pathInterval *interval
	isAboveBaseSize, isMTUProbe  bool
	isRetransmission             bool
	// A packet of padding belongs to a train, and to no interval.
	isPadding  bool
	train      *packetTrain
	trainIndex int
	frames     []sentFrame
}

var sentPacketPool = sync.Pool{New: func() any { return new(sentPacket) }}

func newSentPacket(number int, now instant) *sentPacket {
	p := sentPacketPool.Get().(*sentPacket)
	p.number, p.count, p.sentAt = number, 1, now
	return p
}

func (p *sentPacket) getLastNumber() int { return p.number + p.count - 1 }

func (p *sentPacket) getLastPacedAt() instant { return p.pacedAt + time.Duration(p.count-1)*p.spacing }

func (p *sentPacket) getByteCount() int { return p.size * p.count }

func (p *sentPacket) release() {
	clear(p.frames)
	*p = sentPacket{frames: p.frames[:0]}
	sentPacketPool.Put(p)
}

// packetList is a singly linked list in ascending order of packet number.
type packetList struct {
	first, last *sentPacket
	// length counts a run once.
	length int
}

func (l *packetList) pushBack(p *sentPacket) {
	if p.next = nil; l.last == nil {
		l.first = p
	} else {
		l.last.next = p
	}
	l.last = p
	l.length++
}

// removeAfter removes and returns the successor of previous, or the first packet if previous is nil.
func (l *packetList) removeAfter(previous *sentPacket) *sentPacket {
	link := &l.first
	if previous != nil {
		link = &previous.next
	}
	p := *link
	if *link = p.next; l.last == p {
		l.last = previous
	}
	l.length--
	return p
}

// removeRanges moves the packets whose numbers are in ranges to a new list.
func (l *packetList) removeRanges(ranges rangeSet) (removed packetList) {
	var previous *sentPacket
	for p := l.first; p != nil && len(ranges) > 0; {
		switch current, next := ranges[0], p.next; {
		case p.number >= current.end:
			ranges = ranges[1:]
		case p.getLastNumber() < current.start:
			previous, p = p, next
		case p.number < current.start:
			l.split(p, current.start-p.number)
		case p.getLastNumber() >= current.end:
			l.split(p, current.end-p.number)
		default:
			removed.pushBack(l.removeAfter(previous))
			p = next
		}
	}
	return removed
}

func (l *packetList) releasePackets() {
	for l.first != nil {
		l.removeAfter(nil).release()
	}
}

// maxLostPackets is how many lost packets are remembered, to recognize reordering.
const maxLostPackets = 128

// lostList holds lost packets in ascending order of number. Every ACK is compared with it and
// almost none matches, so the numbers are contiguous, which spares a cache miss per packet.
type lostList []lostPacket

type lostPacket struct {
	number int
	packet *sentPacket
}

func (l *lostList) addPacket(p *sentPacket) {
	if len(*l) == maxLostPackets {
		(*l)[0].packet.release()
		*l = slices.Delete(*l, 0, 1)
	}
	*l = append(*l, lostPacket{p.number, p})
}

// removeRanges moves the packets whose numbers are in ranges to a new list.
func (l *lostList) removeRanges(ranges rangeSet) (removed packetList) {
	*l = slices.DeleteFunc(*l, func(lost lostPacket) bool {
		for len(ranges) > 0 && ranges[0].end <= lost.number {
			ranges = ranges[1:]
		}
		isAcked := len(ranges) > 0 && ranges[0].start <= lost.number
		if isAcked {
			removed.pushBack(lost.packet)
		}
		return isAcked
	})
	return removed
}

func (l *lostList) releasePackets() {
	for _, lost := range *l {
		lost.packet.release()
	}
	*l = nil
}
