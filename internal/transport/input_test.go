package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/udp"
)

// packetContent is what a receiver learns from one data packet.
type packetContent struct {
	id                         sessionID
	number, exchangeID, offset int
	isResponse                 bool
	data                       string
}

// TestMergedTrainHasTheContentOfItsPackets disturbs a run in every way that must end it.
func TestMergedTrainHasTheContentOfItsPackets(t *testing.T) {
	const payloadSize, firstOffset = 40, 1000
	var openers sync.Map
	sessions := make([]*session, 2)
	for index := range sessions {
		sessions[index] = &session{localID: sessionID(index), opener: newPacketCipher([32]byte{byte(index)}, true)}
		openers.Store(sessionID(index), sessions[index])
	}
	rapid.Check(t, func(t *rapid.T) {
		train := udp.Train{Address: netip.MustParseAddrPort("192.0.2.1:1")}
		var expected []packetContent
		next, hasAckNow, isUndisturbed := packetContent{offset: firstOffset}, false, true
		for range rapid.IntRange(2, 20).Draw(t, "packet count") {
			change := rapid.IntRange(0, 24).Draw(t, "change")
			isUndisturbed = isUndisturbed && change > 5
			switch change {
			case 0:
				next.id ^= 1
			case 1:
				next.number++
			case 2:
				next.exchangeID ^= 1
			case 3:
				next.offset++
			case 4:
				next.isResponse = !next.isResponse
			}
			f := fragment{isResponse: next.isResponse, exchangeID: next.exchangeID, offset: next.offset, data: testData()[next.offset:]}
			packet, size := f.appendTo(make([]byte, dataHeaderSize, 256), payloadSize+4)
			putDataHeader(packet, next.id, next.number, change == 6)
			packet = sessions[next.id].opener.sealPacket(packet)
			next.data = string(f.data[:size])
			if change == 5 {
				packet[len(packet)-1] ^= 1
			} else {
				expected = append(expected, next)
			}
			hasAckNow = hasAckNow || change == 6
			train.Data, train.SegmentSize = append(train.Data, packet...), len(packet)
			next.number++
			next.offset += size
		}

		var in input
		in.addTrains([]udp.Train{train}, &openers)
		var actual []packetContent
		for _, a := range in.arrivals {
			if a.openedBy == nil {
				continue
			}
			id, number, ackNow := parseDataHeader(a.data)
			hasAckNow = hasAckNow && !ackNow
			parser := frameParser{input: a.data[dataHeaderSize:]}
			if _, err := parser.parseFrame(); err != nil || a.openedBy != sessions[id] || len(parser.fragment.data) != a.count*payloadSize {
				t.Fatalf("arrival of %d packets from number %d has %d bytes and error %v", a.count, number, len(parser.fragment.data), err)
			}
			for f, index := parser.fragment, 0; index < a.count; index++ {
				data := bytes.Clone(f.data[index*payloadSize:][:payloadSize])
				actual = append(actual, packetContent{id, number + index, f.exchangeID, f.offset + index*payloadSize, f.isResponse, string(data)})
			}
		}
		if !slices.Equal(actual, expected) || hasAckNow {
			t.Fatalf("packets = %v, expected %v; ack_now was lost: %t", actual, expected, hasAckNow)
		}
		if isUndisturbed && len(in.arrivals) != 1 {
			t.Fatalf("an undisturbed run became %d arrivals, expected 1", len(in.arrivals))
		}
	})
}
