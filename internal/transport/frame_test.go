package transport

import (
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

// frameVectors are the examples in docs/transport.md.
var frameVectors = []struct {
	encoded string
	frame   any
}{
	{"02 82 000f4240 0a c801 31 00 08", ackFrame{1_000_000, 160 * time.Microsecond, rangeSet{{141, 150}, {151, 201}}, true}},
	{"05 07 808001", controlFrame{frameGrant, 7, 16384}},
	{"08 00 00 00 04 00 04 00000400", fragment{isHeader: true, envelope: envelope{0, 4, 0}, data: []byte{0, 0, 4, 0}}},
	{"0b 07 e807 02 6869", fragment{isResponse: true, exchangeID: 7, offset: 1000, data: []byte("hi")}},
	{"0f 07 00 02 00 02 02 dc21", fragment{isResponse: true, isRepair: true, exchangeID: 7, envelope: envelope{2, 0, 2}, data: []byte{0xdc, 0x21}}},
}

func decodeHex(text string) []byte {
	data, _ := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	return data
}

func TestFrameVectors(t *testing.T) {
	for _, vector := range frameVectors {
		expected := decodeHex(vector.encoded)
		parser := frameParser{input: expected}
		_, err := parser.parseFrame()
		var encoded []byte
		var parsed any
		switch frame := vector.frame.(type) {
		case ackFrame:
			encoded, parsed = frame.appendTo(nil), parser.ack
		case controlFrame:
			encoded, parsed = frame.appendTo(nil), parser.control
		case fragment:
			encoded, _ = frame.appendTo(nil, baseDatagramSize)
			parsed = parser.fragment
		}
		if err != nil || !slices.Equal(encoded, expected) || !reflect.DeepEqual(parsed, vector.frame) {
			t.Errorf("%s: encoded as %x, parsed as %+v, error %v", vector.encoded, encoded, parsed, err)
		}
	}
}

func TestTruncatedAckKeepsTheNewestRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var frame ackFrame
		end := 0
		for _, size := range rapid.SliceOfN(rapid.IntRange(1, 1<<20), 1, maxAckRanges).Draw(t, "sizes") {
			frame.ranges = append(frame.ranges, span{end + size, end + 2*size})
			end += 2 * size
		}
		encoded := frame.appendTo(nil)
		parser := frameParser{input: encoded}
		if _, err := parser.parseFrame(); err != nil || len(encoded) > maxAckFrameSize ||
			!slices.Equal(parser.ack.ranges, frame.ranges[len(frame.ranges)-len(parser.ack.ranges):]) {
			t.Fatalf("%d bytes parsed as %v, error %v", len(encoded), parser.ack.ranges, err)
		}
	})
}

// FuzzFrames feeds two packets of frames to an established session that has a call open.
func FuzzFrames(f *testing.F) {
	for _, vector := range frameVectors {
		f.Add(decodeHex(vector.encoded), decodeHex("09 01 00 02 00 05 00 0b 01 00 02 6869"))
	}
	f.Add(decodeHex("0c 09 05 aabbcc"), decodeHex("08 09 00 01 00 818001 00 03 09 00"))
	f.Add(decodeHex("0b 01 01 01 69"), decodeHex("0f 01 00 02 00 02 02 dc21"))
	f.Add(decodeHex("0f 01 c00b 02 01 02 02 aabb"), decodeHex("0f 01 00 02 01 02 03 aabbcc"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			a := n.addNode(newLink(50, 0), func(c *Config) {
				c.Handler = func(r *Request) { go func() { _, _ = r.ReadBody(r.Context()) }() }
			})
			b := n.addNode(newLink(50, 0))
			a.mustCall(t, b.peer, newGet(1))
			call := newPut(3 * SegmentSize)
			call.AcceptsRepair = len(second)%4 != 3
			if len(first)%2 == 0 {
				call.OnSegments = func([]Segment) {}
			}
			_, done := a.startCall(b.peer, call)
			for _, frames := range [][]byte{first, second} {
				a.lock()
				if s := a.sessionsByKey[b.peer.Key]; s != nil {
					s.touch()
					if _, err := s.receiveFrames(frames, a.now); err != nil {
						s.closeForViolation(err)
					}
				}
				a.unlock()
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Second)
			_ = a.Close()
			if <-done; a.unclaimedBytes != 0 || a.scheduler.queuedBytes != [classCount]int64{} {
				t.Errorf("left after Close: %d unclaimed bytes, %v queued bytes", a.unclaimedBytes, a.scheduler.queuedBytes)
			}
		})
	})
}

// FuzzDatagram checks that unauthenticated input is counted, and is never answered with more bytes.
func FuzzDatagram(f *testing.F) {
	for _, datagramType := range []byte{0, typeInitiation, typeResponse, typeBusy, typeReset, dataFlag | ackNowFlag} {
		for _, size := range []int{0, 16, 30, baseDatagramSize} {
			f.Add(append([]byte{datagramType}, make([]byte, size)...))
		}
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		parseParameters(datagram)
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			node, sender := n.addNode(netem.Link{}), n.addHost(netem.HostConfig{})
			in := new(input)
			in.addTrains([]udp.Train{{Address: sender.LocalAddress(), Data: slices.Clone(datagram), SegmentSize: len(datagram)}}, &node.receivers.openers)
			node.runPass(in)
			if stats := node.GetStats(); stats.Sessions != 0 || stats.SentBytes > stats.ReceivedBytes || len(datagram) > 0 && stats.Drops == (Drops{}) {
				t.Errorf("stats = %+v", stats)
			}
		})
	})
}
