package udp

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestBacklogKeepsTheDatagramsOfEachSender(t *testing.T) {
	const datagramCount = 120 // They fit the default receive buffer.
	random := rand.New(rand.NewPCG(1, 1))
	receiver, senders := openTestConn(t, "127.0.0.1:0"), []*batchConn{openTestConn(t, "127.0.0.1:0"), openTestConn(t, "127.0.0.1:0")}
	for range 20 {
		expected, actual := make(map[netip.AddrPort][][]byte), make(map[netip.AddrPort][][]byte)
		for index := range datagramCount {
			sender, datagram := senders[random.IntN(2)], bytes.Repeat([]byte{byte(index)}, []int{100, 100, 100, 40, 300}[random.IntN(5)])
			if err := sender.Write([]Train{{Address: receiver.LocalAddress(), Data: datagram}}); err != nil {
				t.Fatal(err)
			}
			expected[sender.LocalAddress()] = append(expected[sender.LocalAddress()], datagram)
		}
		for count := 0; count < datagramCount; {
			trains, err := receiver.Read()
			if err != nil {
				t.Fatal(err)
			}
			for _, train := range trains {
				for datagram := range slices.Chunk(train.Data, train.SegmentSize) {
					actual[train.Address] = append(actual[train.Address], bytes.Clone(datagram))
					count++
				}
			}
		}
		for address, datagrams := range expected {
			if !slices.EqualFunc(actual[address], datagrams, bytes.Equal) {
				t.Fatalf("datagrams from %v = %v, expected %v", address, actual[address], datagrams)
			}
		}
	}
}

func TestOnlyDatagramsThatArriveTogetherAreJoined(t *testing.T) {
	startTime := time.Now()
	newDatagram := func(delay time.Duration) Train {
		return Train{Data: make([]byte, 100, receiveBufferSize), SegmentSize: 100, ReceivedAt: startTime.Add(delay)}
	}
	r := batchReader{trains: []Train{newDatagram(0)}, startTimes: []time.Time{startTime}}
	if !r.tryJoin(newDatagram(maxTrainDuration)) || r.tryJoin(newDatagram(maxTrainDuration+1)) {
		t.Errorf("expected a train to end %v after its first datagram", maxTrainDuration)
	}
	if train := r.trains[0]; len(train.Data) != 200 || train.ReceivedAt.Sub(startTime) != maxTrainDuration {
		t.Errorf("the train has %d bytes and arrived after %v, expected 200 and %v", len(train.Data), train.ReceivedAt.Sub(startTime), maxTrainDuration)
	}
}
