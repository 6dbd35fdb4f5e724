package netem

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/udp"
)

func TestTrainCrossesUnderlay(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	var addresses [2]netip.AddrPort
	var networks [2]*Network
	var hosts [2]*Host
	for process, maxDatagramSize := range []int{0, minFrameSize} {
		network, err := NewNetwork(Config{Underlay: &Underlay{
			Process: process, Listen: netip.MustParseAddrPort("127.0.0.1:0"), RunID: 9, MaxDatagramSize: maxDatagramSize,
			Locate: func(process int) (netip.AddrPort, bool) { return addresses[process%2], process < 2 },
		}})
		assertNoError(t, err)
		t.Cleanup(func() { assertNoError(t, network.Close()) })
		networks[process], addresses[process] = network, network.GetUnderlayAddress()
		hosts[process], err = network.AddHost(HostConfig{Link: NewLink(50*Mbit, 50*Mbit, roundTrip, 0)})
		assertNoError(t, err)
	}
	timeout := time.AfterFunc(20*time.Second, func() { _, _ = hosts[0].Close(), hosts[1].Close() })
	defer timeout.Stop()

	data := make([]byte, 30*1400+17)
	_, _ = rand.Read(data)
	for round := range 6 {
		sender, receiver, start := hosts[round%2], hosts[1-round%2], time.Now()
		assertNoError(t, sender.Write([]udp.Train{{Address: receiver.LocalAddress(), Data: data, SegmentSize: 1400}}))
		var received []byte
		for len(received) < len(data) {
			trains, err := receiver.Read()
			assertNoError(t, err)
			for _, train := range trains {
				assertEqual(t, "source", train.Address, sender.LocalAddress())
				received = append(received, train.Data...)
			}
		}
		assertEqual(t, "data is intact", bytes.Equal(received, data), true)
		assertEqual(t, "delay is at least the configured one", time.Since(start) >= roundTrip/2, true)
	}

	for _, address := range []netip.Addr{MakeAddress(2, 0), privateAddress, netip.IPv6Loopback()} {
		sendDatagram(t, hosts[0], netip.AddrPortFrom(address, DefaultPort), 0, 100)
	}
	stats := networks[0].GetStats()
	assertEqual(t, "unroutable packets", stats.UnroutablePackets, 3)
	assertEqual(t, "underlay drops", stats.UnderlayDrops, 0)
}

func FuzzParseFrame(f *testing.F) {
	address := netip.AddrPortFrom(MakeAddress(1, 2), 3)
	f.Add(appendRecord(appendFrameHeader(nil, 9), record{address, address, 1, time.Second, true, []byte("payload")}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		encoded := appendFrameHeader(nil, 9)
		if parseFrame(frame, 9, func(r record) { encoded = appendRecord(encoded, r) }) && !bytes.Equal(encoded, frame) {
			t.Fatalf("frame %x encodes as %x", frame, encoded)
		}
	})
}

func TestAddressHoldsProcessAndLooksPublic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		process := rapid.IntRange(0, MaxProcesses-1).Draw(t, "process")
		address := MakeAddress(process, rapid.IntRange(0, MaxSubnets-1).Draw(t, "subnet"))
		if owner, ok := GetProcess(address); !ok || owner != process || address.IsPrivate() || !address.IsGlobalUnicast() {
			t.Fatalf("address %v of process %d has owner %d, %v", address, process, owner, ok)
		}
	})
}

func TestHeapAndHistogramAgreeWithSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Int64Range(0, int64(time.Minute)), 1, 200).Draw(t, "values")
		var heap arrivalHeap
		var histogram Histogram
		for _, value := range values {
			heap.push(nil, instant(value))
			histogram.Record(time.Duration(value))
		}
		slices.Sort(values)
		for index, value := range values {
			expected := time.Duration(value)
			if actual := heap.pop().time; actual != expected {
				t.Fatalf("pop %d is %v, expected %v", index, actual, expected)
			}
			actual := histogram.GetPercentile((float64(index) + 0.5) / float64(len(values)))
			if (actual - expected).Abs() > expected/32+histogramUnit {
				t.Fatalf("rank %d is %v, expected %v", index, actual, expected)
			}
		}
	})
}
