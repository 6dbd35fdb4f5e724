package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// input is what a pass has to process: one read of the socket, a computed key exchange, or nothing.
type input struct {
	arrivals    []arrival
	keyExchange *keyExchange
	// isParallel makes the pass leave its OnSegments calls in batches, for its receiver.
	isParallel bool
	batches    []segmentBatch
	queuedInput

	// These are scratch memory of addTrains.
	opener packetCipher
	parser frameParser
	// nextFragment is how a packet has to begin to continue the last arrival. Its data is nil if none can.
	nextFragment fragment
}

// arrival is a datagram, or a run of data packets that have been merged into one.
type arrival struct {
	source     netip.AddrPort
	receivedAt time.Time
	data       []byte
	// openedBy, if set, is the session whose key has decrypted data, which then has no tag.
	openedBy *session
	// count and byteCount are the datagrams and their IP bytes.
	count, byteCount int
}

// addTrains replaces the arrivals. It needs no lock, and decrypts the packets of trains whose session is in openers.
// A packet that fails has been overwritten, so it fails again in the pass, which counts it.
func (in *input) addTrains(trains []udp.Train, openers *sync.Map) {
	clear(in.arrivals)
	in.arrivals = in.arrivals[:0]
	for _, train := range trains {
		segmentSize := cmp.Or(train.SegmentSize, len(train.Data), 1)
		in.nextFragment.data = nil
		var s *session
		for offset := 0; offset < len(train.Data); offset += segmentSize {
			datagram := slices.Clip(train.Data[offset:min(offset+segmentSize, len(train.Data))])
			a := arrival{source: train.Address, receivedAt: train.ReceivedAt, data: datagram, count: 1, byteCount: len(datagram) + getIPOverhead(train.Address)}
			if len(datagram) < len(train.Data) {
				s = findOpener(datagram, s, openers)
			}
			if s == nil || !in.openPacket(datagram, s) {
				in.nextFragment.data = nil
				in.arrivals = append(in.arrivals, a)
				continue
			}
			// The capacity up to the end of the train leaves room for the payloads of the following packets.
			a.data, a.openedBy = train.Data[offset:][:len(datagram)-tagSize], s
			in.addOpenedPacket(a)
		}
	}
}

// findOpener returns the session of a data packet, or nil. previous is that of the datagram before it.
func findOpener(datagram []byte, previous *session, openers *sync.Map) *session {
	if datagram[0]&dataFlag == 0 || len(datagram) <= packetOverhead {
		return nil
	}
	id, _, _ := parseDataHeader(datagram)
	if previous != nil && previous.localID == id {
		return previous
	}
	found, _ := openers.Load(id)
	s, _ := found.(*session)
	return s
}

func (in *input) openPacket(packet []byte, s *session) (isAuthentic bool) {
	in.opener.aead = s.opener.aead
	_, err := in.opener.openPacket(packet)
	return err == nil
}

// addOpenedPacket appends the payload of a packet to the last arrival if it continues that run. A LAST_BODY frame extends
// to the end of its packet, so the result is one long packet, and the pass does its work once for all of them.
func (in *input) addOpenedPacket(a arrival) {
	expected, f := in.nextFragment, &in.parser.fragment
	in.nextFragment.data = nil
	in.parser.input = a.data[dataHeaderSize:]
	if frameType(in.parser.input[0])&^responseFlag == frameLastBody {
		if _, err := in.parser.parseFrame(); err == nil {
			in.nextFragment = *f
			in.nextFragment.offset = f.getBodyEnd()
		}
	}
	isSameBody := expected.data != nil && in.nextFragment.data != nil && f.exchangeID == expected.exchangeID && f.isResponse == expected.isResponse
	if !isSameBody || f.offset != expected.offset || !in.arrivals[len(in.arrivals)-1].tryExtend(a, f.data) {
		in.arrivals = append(in.arrivals, a)
	}
}

// tryExtend appends payload if next is the packet that follows the run.
func (a *arrival) tryExtend(next arrival, payload []byte) bool {
	_, number, _ := parseDataHeader(a.data)
	_, nextNumber, _ := parseDataHeader(next.data)
	if next.openedBy != a.openedBy || nextNumber != number+a.count {
		return false
	}
	a.data[0] |= next.data[0] & ackNowFlag
	a.data = append(a.data, payload...)
	a.count++
	a.byteCount += next.byteCount
	return true
}
