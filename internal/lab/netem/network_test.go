package netem

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

type delivery struct {
	source   netip.AddrPort
	sequence uint32
	time     time.Time
}

// recorder reads a host in the background.
type recorder struct {
	*Host
	mutex      sync.Mutex
	deliveries []delivery
}

func startRecorder(host *Host) *recorder {
	r := &recorder{Host: host}
	go func() {
		for trains, err := host.Read(); err == nil; trains, err = host.Read() {
			r.mutex.Lock()
			for _, train := range trains {
				r.deliveries = append(r.deliveries, delivery{train.Address, binary.BigEndian.Uint32(train.Data), time.Now()})
			}
			r.mutex.Unlock()
		}
	}()
	return r
}

// collect waits until the network is idle and returns the new deliveries.
func (r *recorder) collect() []delivery {
	time.Sleep(time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	deliveries := r.deliveries
	r.deliveries = nil
	return deliveries
}

func sendDatagram(t *testing.T, host *Host, destination netip.AddrPort, sequence, size int) {
	t.Helper()
	data := make([]byte, size)
	binary.BigEndian.PutUint32(data, uint32(sequence))
	if err := host.Write([]udp.Train{{Address: destination, Data: data, SegmentSize: size}}); err != nil {
		t.Fatal(err)
	}
}

// sendStream sends full-size datagrams at rate bits per second.
func sendStream(t *testing.T, host *Host, destination netip.AddrPort, rate int64, duration time.Duration) int {
	t.Helper()
	interval := getTransmitTime(maxMTU, rate)
	count := int(duration / interval)
	for sequence := range count {
		sendDatagram(t, host, destination, sequence, maxPayloadSize)
		time.Sleep(interval)
	}
	return count
}

func assertNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %v, expected %v ± %v", name, actual, expected, tolerance)
	}
}

func assertEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func assertNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runPair(t *testing.T, name string, senderLink, receiverLink Link, test func(t *testing.T, sender *Host, receiver *recorder)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			network := NewTestNetwork(t)
			test(t, network.MustAddHost(HostConfig{Link: senderLink}), startRecorder(network.MustAddHost(HostConfig{Link: receiverLink})))
		})
	})
}

func TestDelayIsSumOfPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, err := NewNetwork(Config{RegionDelays: [][]time.Duration{{0, 40 * time.Millisecond}, {70 * time.Millisecond, 0}}})
		assertNoError(t, err)
		defer func() { assertNoError(t, network.Close()) }()
		sender, err := network.AddHost(HostConfig{Link: Link{Delay: 3 * time.Millisecond, Up: Direction{Rate: 12 * Mbit}}})
		assertNoError(t, err)
		host, err := network.AddHost(HostConfig{Link: Link{Region: 1, Delay: 5 * time.Millisecond, Down: Direction{Rate: 6 * Mbit}}})
		assertNoError(t, err)
		receiver, start := startRecorder(host), time.Now()
		sendDatagram(t, sender, receiver.LocalAddress(), 7, maxPayloadSize)
		deliveries := receiver.collect()
		assertEqual(t, "delivery count", len(deliveries), 1)
		assertEqual(t, "delivery", deliveries[0], delivery{sender.LocalAddress(), 7, start.Add((1 + 3 + 40 + 5 + 2) * time.Millisecond)})
	})
}

func TestRateAndQueue(t *testing.T) {
	limit := Direction{Rate: 12 * Mbit, Queue: 50 * time.Millisecond}
	check := func(t *testing.T, sender *Host, receiver *recorder) {
		sentCount := sendStream(t, sender, receiver.LocalAddress(), 24*Mbit, 2*time.Second)
		count := len(receiver.collect())
		assertNear(t, "delivery count", float64(count), 2000+50, 2)
		up, down := sender.GetStats().Up, receiver.GetStats().Down
		assertEqual(t, "queue drops", int(up.QueueDrops+down.QueueDrops), sentCount-count)
		assertNear(t, "p95 queue delay", (up.QueueDelay.GetPercentile(0.95) + down.QueueDelay.GetPercentile(0.95)).Seconds(), 0.050, 0.002)
		assertEqual(t, "sent bytes", sender.GetStats().SentBytes, int64(sentCount*maxMTU))
		assertEqual(t, "received bytes", receiver.GetStats().ReceivedBytes, int64(count*maxMTU))
	}
	runPair(t, "uplink", Link{Up: limit}, Link{}, check)
	runPair(t, "downlink", Link{}, Link{Down: limit}, check)
	runPair(t, "policer", Link{Up: Direction{Rate: 12 * Mbit, PolicerBurst: 20 * maxMTU}}, Link{}, func(t *testing.T, sender *Host, receiver *recorder) {
		sendStream(t, sender, receiver.LocalAddress(), 24*Mbit, 2*time.Second)
		assertNear(t, "delivery count", float64(len(receiver.collect())), 2000+20, 2)
		assertEqual(t, "largest queue delay", sender.GetStats().Up.QueueDelay.GetPercentile(1), 0)
	})
}

func TestLossAndOrder(t *testing.T) {
	lossy := NewLink(0, 0, 100*time.Millisecond, 0.03)
	runPair(t, "independent", lossy, lossy, func(t *testing.T, sender *Host, receiver *recorder) {
		sentCount := sendStream(t, sender, receiver.LocalAddress(), 120*Mbit, 3*time.Second)
		assertNear(t, "loss", 1-float64(len(receiver.collect()))/float64(sentCount), 0.03, 0.004)
	})
	runPair(t, "bursts", Link{Up: Direction{BurstLoss: 0.1, BurstLength: 8}}, Link{}, func(t *testing.T, sender *Host, receiver *recorder) {
		sentCount := sendStream(t, sender, receiver.LocalAddress(), 120*Mbit, 3*time.Second)
		deliveries, burstCount := receiver.collect(), 0
		for index := 1; index < len(deliveries); index++ {
			if deliveries[index].sequence != deliveries[index-1].sequence+1 {
				burstCount++
			}
		}
		lostCount := float64(sentCount - len(deliveries))
		assertNear(t, "loss", lostCount/float64(sentCount), 0.1, 0.02)
		assertNear(t, "mean burst length", lostCount/float64(burstCount), 8, 1.2)
	})
	for name, test := range map[string]struct {
		link      Link
		lateRatio float64
	}{"jitter": {Link{Jitter: 20 * time.Millisecond}, 0}, "reordering": {Link{ReorderRatio: 0.1}, 0.1}} {
		runPair(t, name, test.link, Link{}, func(t *testing.T, sender *Host, receiver *recorder) {
			sentCount := sendStream(t, sender, receiver.LocalAddress(), 12*Mbit, 5*time.Second)
			deliveries, lateCount, highest := receiver.collect(), 0, uint32(0)
			for _, delivery := range deliveries {
				if delivery.sequence < highest {
					lateCount++
				}
				highest = max(highest, delivery.sequence)
			}
			assertEqual(t, "delivery count", len(deliveries), sentCount)
			assertNear(t, "reordered ratio", float64(lateCount)/float64(sentCount), test.lateRatio, test.lateRatio/5)
		})
	}
}

func TestBlocking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewTestNetwork(t)
		a, b := startRecorder(network.MustAddHost(HostConfig{})), startRecorder(network.MustAddHost(HostConfig{}))
		assertPaths := func(name string, toB, toA int) {
			t.Helper()
			sendDatagram(t, a.Host, b.LocalAddress(), 1, 1300)
			sendDatagram(t, b.Host, a.LocalAddress(), 2, 1300)
			assertEqual(t, name+": deliveries to b and a", [2]int{len(b.collect()), len(a.collect())}, [2]int{toB, toA})
		}
		addressOfB := b.GetPublicAddress()
		isB := func(peer netip.Addr) bool { return peer == addressOfB }
		a.SetPartition(Partition{Contains: isB, Outbound: true})
		assertPaths("outbound partition", 0, 1)
		a.SetPartition(Partition{Inbound: true})
		assertPaths("inbound partition", 1, 0)
		a.SetPartition(Partition{Contains: func(peer netip.Addr) bool { return !isB(peer) }, Inbound: true, Outbound: true})
		assertPaths("partition from others", 1, 1)
		assertNoError(t, a.SetLink(Link{Outage: true}))
		assertPaths("outage", 0, 0)
		assertNoError(t, a.SetLink(Link{MTU: 1327}))
		assertPaths("MTU one byte short", 0, 0)
		assertNoError(t, a.SetLink(Link{MTU: 1328}))
		assertPaths("exact MTU", 1, 1)
		a.SetDropHook(func(_ netip.AddrPort, payload []byte) bool { return payload[3] == 1 })
		assertPaths("drop hook", 0, 1)
		a.SetDropHook(nil)

		oldAddress := a.LocalAddress()
		assertNoError(t, a.SetAddress(netip.Addr{}))
		sendDatagram(t, b.Host, oldAddress, 3, 100)
		assertPaths("new address", 1, 1)
		assertEqual(t, "unroutable packets", network.GetStats().UnroutablePackets, 1)
	})
}

func TestCompetingTraffic(t *testing.T) {
	runPair(t, "constant rate", Link{Up: Direction{Rate: 12 * Mbit, CrossRate: 12 * Mbit}}, Link{}, func(t *testing.T, sender *Host, receiver *recorder) {
		sentCount := sendStream(t, sender, receiver.LocalAddress(), 12*Mbit, 5*time.Second)
		assertNear(t, "share of the link", float64(len(receiver.collect()))/float64(sentCount), 0.5, 0.1)
	})
	for name, test := range map[string]struct {
		direction           Direction
		expected, tolerance float64
	}{
		"one Cubic flow":  {Direction{Rate: 20 * Mbit, CubicFlows: 1}, 20, 0.4},
		"two Cubic flows": {Direction{Rate: 20 * Mbit, CubicFlows: 2}, 20, 0.4},
		// The Reno-friendly region gives 1.22 × MTU / (RTT × √loss).
		"Cubic with loss": {Direction{Rate: 100 * Mbit, CubicFlows: 1, Loss: 0.01}, 2.9, 0.5},
	} {
		runPair(t, name, Link{Down: test.direction}, Link{}, func(t *testing.T, host *Host, _ *recorder) {
			time.Sleep(time.Minute)
			assertNear(t, "Mbit/s", float64(host.GetStats().Down.CubicBytes)*8/60/Mbit, test.expected, test.tolerance)
		})
	}
}

func TestStaleDatagramsFillOneSocketBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewTestNetwork(t)
		receiver := startRecorder(network.MustAddHost(HostConfig{}))
		held := record{source: receiver.LocalAddress(), destination: receiver.LocalAddress(), payload: make([]byte, maxPayloadSize)}
		time.Sleep(5 * time.Second)
		network.mutex.Lock()
		for range 1000 {
			network.acceptRecord(time.Second, held)
		}
		network.mutex.Unlock()
		network.advance()
		assertEqual(t, "delivery count", len(receiver.collect()), pausedBufferSize/maxMTU)
		assertEqual(t, "stale packets", network.GetStats().StalePackets, 1000)
	})
}

func TestClosedHostFailsAndFreesAddress(t *testing.T) {
	network := NewTestNetwork(t)
	host := network.MustAddHost(HostConfig{})
	if _, err := network.AddHost(HostConfig{Address: host.GetPublicAddress()}); err == nil {
		t.Fatal("AddHost accepted an address in use")
	}
	assertNoError(t, host.Close())
	_, err := host.Read()
	assertEqual(t, "Read and Write report net.ErrClosed", errors.Is(err, net.ErrClosed) && errors.Is(host.Write(nil), net.ErrClosed), true)
	network.MustAddHost(HostConfig{Address: host.GetPublicAddress()})
}

func TestInvalidHostIsRejected(t *testing.T) {
	network := NewTestNetwork(t)
	for _, config := range []HostConfig{
		{Address: netip.IPv6Loopback()},
		{NAT: NAT{Type: "symmetric"}},
		{Link: Link{Region: 1}},
		{Link: Link{MTU: 9000}},
		{Link: Link{Delay: -1}},
		{Link: Link{Up: Direction{Loss: 3}}},
		{Link: Link{Down: Direction{CubicFlows: 1}}},
	} {
		if _, err := network.AddHost(config); err == nil {
			t.Errorf("AddHost accepted %+v", config)
		}
	}
}

func TestAlarmSharesWakeupWithDelivery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewTestNetwork(t)
		host := AlarmHost{network.MustAddHost(HostConfig{Link: Link{Delay: 5 * time.Millisecond}})}
		assertRead := func(expectedCount int, expectedDelay time.Duration) {
			t.Helper()
			start := time.Now()
			trains, err := host.Read()
			assertNoError(t, err)
			assertEqual(t, "trains", len(trains), expectedCount)
			assertEqual(t, "delay", time.Since(start), expectedDelay)
		}
		host.SetAlarm(3 * time.Millisecond)
		host.SetAlarm(7 * time.Millisecond)
		assertRead(0, 7*time.Millisecond)

		sendDatagram(t, host.Host, host.LocalAddress(), 0, 100)
		host.SetAlarm(10*time.Millisecond + defaultTick/2)
		assertRead(1, 10*time.Millisecond+defaultTick/2)

		sendDatagram(t, host.Host, host.LocalAddress(), 1, 100)
		host.SetAlarm(time.Second)
		assertRead(1, 10*time.Millisecond)
		assertRead(0, time.Second-10*time.Millisecond)
	})
}
