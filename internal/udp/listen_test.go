package udp

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
)

func listenPortable(address netip.AddrPort) (Conn, error) {
	return openPortableConn(address)
}

func splitTrains(trains []Train) (datagrams [][]byte) {
	for _, train := range trains {
		datagrams = slices.AppendSeq(datagrams, slices.Chunk(bytes.Clone(train.Data), train.SegmentSize))
	}
	return datagrams
}

func TestTrainsArriveAsTheirDatagrams(t *testing.T) {
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	listeners := map[string]func(netip.AddrPort) (Conn, error){"platform": Listen, "portable": listenPortable}
	for senderName, listenSender := range listeners {
		for receiverName, listenReceiver := range listeners {
			t.Run(senderName+" to "+receiverName, func(t *testing.T) {
				sender, err := listenSender(netip.AddrPort{})
				if err != nil {
					t.Fatal(err)
				}
				defer sender.Close()
				receiver, err := listenReceiver(loopback)
				if err != nil {
					t.Fatal(err)
				}
				data := make([]byte, 10_000)
				_, _ = rand.NewChaCha8([32]byte{}).Read(data)
				target := receiver.LocalAddress()
				trains := []Train{{Address: target, Data: data, SegmentSize: 1472}, {Address: target, Data: data[:7], SegmentSize: 7}, {Address: target, Data: data[:700], SegmentSize: 10}}
				unsendable := Train{Address: netip.AddrPortFrom(loopback.Addr(), 0), Data: data, SegmentSize: 1200}
				if err := sender.Write(slices.Insert(slices.Clone(trains), 1, unsendable)); err != nil {
					t.Fatal(err)
				}
				expected := splitTrains(trains)
				var actual [][]byte
				for len(actual) < len(expected) {
					received, err := receiver.Read()
					if err != nil {
						t.Fatal(err)
					}
					if source := netip.AddrPortFrom(loopback.Addr(), sender.LocalAddress().Port()); received[0].Address != source {
						t.Fatalf("source address = %v, expected %v", received[0].Address, source)
					}
					actual = append(actual, splitTrains(received)...)
				}
				if !slices.EqualFunc(actual, expected, bytes.Equal) {
					t.Error("the received datagrams differ from the sent ones")
				}
				_ = receiver.Close()
				if _, err := receiver.Read(); !errors.Is(err, net.ErrClosed) {
					t.Errorf("Read after Close = %v, expected net.ErrClosed", err)
				}
			})
		}
	}
}
