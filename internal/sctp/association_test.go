package sctp

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func buildPacket(chunkType, flags byte, value []byte, fields ...uint32) []byte {
	header, _ := binary.Append(nil, binary.BigEndian, fields)
	return appendElement(appendCommonHeader(nil, localTag), uint16(chunkType)<<8|uint16(flags), header, value)
}

func buildSack(cumulativeTSN uint32, duplicateCount uint32, gapEnds ...uint32) []byte {
	fields := []uint32{cumulativeTSN, receiveWindow, uint32(len(gapEnds))<<16 | duplicateCount}
	for _, end := range gapEnds {
		fields = append(fields, end<<16|end)
	}
	return buildPacket(chunkSack, 0, nil, fields...)
}

// getFirstFields maps the type of each chunk in packet to its first four bytes.
func getFirstFields(packet []byte) map[byte]uint32 {
	fields := make(map[byte]uint32)
	for kind, value := range iterateElements(packet[commonHeaderSize:]) {
		fields[byte(kind>>8)] = binary.BigEndian.Uint32(append(value, 0, 0, 0, 0))
	}
	return fields
}

func TestDataPacketLayout(t *testing.T) {
	packet := (&Association{peerTag: 0x01020304}).AppendData(nil, []byte("abcde"))
	const expected = "13881388" + "01020304" + "1b550e0a" + "c000000800000001" + "00070015" + "000000020000000000000035" + "6162636465000000"
	if encoded := hex.EncodeToString(packet); encoded != expected || len(packet) != 5+DataOverhead {
		t.Errorf("packet %s, expected %s", encoded, expected)
	}
}

func TestBothEndsMayInitiate(t *testing.T) {
	var ends [2]Association
	inputs := [2][][]byte{{ends[1].AppendInit(nil)}, {ends[0].AppendInit(nil)}}
	for range 4 {
		var outputs [2][][]byte
		for index := range ends {
			for _, packet := range inputs[index] {
				ends[index].Receive(packet, nil)
			}
			for ends[index].HasReply() {
				outputs[1-index] = append(outputs[1-index], ends[index].AppendReply(nil))
			}
		}
		inputs = outputs
	}
	if !ends[0].IsEstablished() || !ends[1].IsEstablished() || len(inputs[0])+len(inputs[1]) > 0 {
		t.Errorf("ends %+v still send %x, expected both to be established and quiet", ends, inputs)
	}
	if ends[0].Receive(ends[1].AppendAbort(nil), nil); !ends[0].IsClosed() {
		t.Error("ABORT did not close the association")
	}
}

// Exactly the messages whose fragments all arrive are delivered, and no loss is ever reported.
func TestFragmentsUnderLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var a Association
		tsn := rapid.SampledFrom([]uint32{1, math.MaxUint32 - 3}).Draw(t, "firstTSN")
		a.Receive(buildPacket(chunkInit, 0, nil, 7, receiveWindow, 1<<16|1, tsn), nil)
		a.AppendReply(nil)
		var expected, delivered [][]byte
		for index := range rapid.IntRange(1, 20).Draw(t, "messageCount") {
			message := bytes.Repeat([]byte{byte(index)}, rapid.IntRange(1, 2*MaxMessageSize).Draw(t, "size"))
			fragments, isComplete := slices.Collect(slices.Chunk(message, 500)), len(message) <= MaxMessageSize
			for fragmentIndex, fragment := range fragments {
				flags := byte(flagUnordered)
				if fragmentIndex == 0 {
					flags |= flagBeginning
				}
				if fragmentIndex == len(fragments)-1 {
					flags |= flagEnd
				}
				if rapid.IntRange(0, 5).Draw(t, "loss") == 5 {
					isComplete = false
				} else {
					a.Receive(buildPacket(chunkData, flags, fragment, tsn, 0, payloadTypeBinary), func(message []byte) { delivered = append(delivered, message) })
					if acknowledged := getFirstFields(a.AppendReply(nil))[chunkSack]; acknowledged != tsn {
						t.Fatalf("acknowledged TSN %d, expected %d", acknowledged, tsn)
					}
				}
				tsn++
			}
			if isComplete {
				expected = append(expected, message)
			}
		}
		if !slices.EqualFunc(delivered, expected, bytes.Equal) {
			t.Fatalf("delivered %d messages, expected %d", len(delivered), len(expected))
		}
	})
}

func TestReorderingLeavesGapsOpen(t *testing.T) {
	var a Association
	send := func(count int) (fields map[byte]uint32) {
		for range count {
			fields = getFirstFields(a.AppendData(nil, []byte{1}))
		}
		return fields
	}
	send(639)
	a.Receive(buildSack(100, minReorderedCount+9), nil)
	if fields := send(1); !maps.Equal(fields, map[byte]uint32{chunkForwardTSN: 1279, chunkData: 1280}) {
		t.Errorf("after few duplicates, sent %v, expected every earlier TSN to be abandoned", fields)
	}
	a.Receive(buildSack(100, 2), nil)
	if fields := send(40); !maps.Equal(fields, map[byte]uint32{chunkData: 1320}) {
		t.Errorf("after many duplicates, sent %v, expected consecutive TSNs alone", fields)
	}
	for _, step := range []struct{ gapEnd, expectedTSN uint32 }{{3, 0}, {20, 1300}, {25, 0}, {41, 0}, {40, 1320}} {
		a.Receive(buildSack(1280, 0, 2, step.gapEnd), nil)
		if forwardedTSN := getFirstFields(a.AppendReply(nil))[chunkForwardTSN]; forwardedTSN != step.expectedTSN {
			t.Errorf("gap end %d: abandoned up to TSN %d, expected %d", step.gapEnd, forwardedTSN, step.expectedTSN)
		}
	}
}

func FuzzAssociation(f *testing.F) {
	var peer Association
	f.Add(peer.AppendInit(nil), peer.AppendData(nil, []byte("message")))
	f.Add(appendInit(appendCommonHeader(nil, 1), chunkInitAck), buildPacket(chunkHeartbeat, 0, []byte("information")))
	f.Add(buildPacket(chunkData, flagBeginning, []byte("a"), 1, 0, payloadTypeBinary), buildPacket(chunkData, flagEnd, []byte("b"), 2, 0, payloadTypeBinary))
	f.Add(buildSack(0, 100), buildSack(0, 0, 2, 30))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var a Association
		for _, packet := range [][]byte{first, second} {
			a.Receive(packet, func(message []byte) {
				if len(message) == 0 || len(message) > MaxMessageSize {
					t.Fatalf("delivered %d bytes, expected 1 to %d", len(message), MaxMessageSize)
				}
			})
			for replyCount := 1; a.HasReply(); replyCount++ {
				if reply := a.AppendReply(nil); replyCount > 5 || len(reply) > commonHeaderSize+elementHeaderSize+maxEchoSize {
					t.Fatalf("reply %d has %d bytes", replyCount, len(reply))
				}
			}
		}
	})
}
