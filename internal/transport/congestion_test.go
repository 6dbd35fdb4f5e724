package transport

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// These tests run in virtual time, so their limits do not depend on the machine.

func TestLossyPathsStayEfficient(t *testing.T) {
	for _, variant := range []string{"plain", "burst-loss", "reordering", "policer", "mtu-1280", "downlink"} {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			p := path{10, testRTT, 0.03, variant, pathVariants[variant]}
			result := measureSteadyState(t, n, p, 3*time.Second, 10*time.Second)
			if result.efficiency < 0.85 || result.duplicateRatio > 0.01 || variant == "plain" && (result.sendRatio > 1.1 || result.queueDelayP95 > 30*time.Millisecond) {
				t.Errorf("%v: %v", p, result)
			}
		})
	}
}

func withControlRun(c *Config) {
	c.Controls = Controls{CumulativeAcks: true, Controller: ControllerReno}
}

func TestControlRunCollapses(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		result := measureSteadyState(t, n, path{megabits: 100, rtt: testRTT, loss: 0.03}, time.Second, 30*time.Second, withControlRun)
		if result.efficiency > 0.05 || result.duplicateRatio < 0.05 {
			t.Errorf("the control run does not reproduce the collapse: %v", result)
		}
	})
}

// measureEarlyLoss transfers 4 MiB on a warm session. It drops a packet near the front, and its
// first dropCount-1 retransmissions.
func measureEarlyLoss(t *testing.T, n testNetwork, dropCount int, options ...func(*Config)) (elapsed time.Duration, retransmittedBytes int64) {
	holder, reader := path{megabits: 50, rtt: testRTT}.addNodes(n, options...)
	setLink(t, holder, func(l *netem.Link) { l.Up.Queue = 10 * time.Second })
	for range 2 {
		reader.mustCall(t, holder.peer, newGet(MaxBodySize))
		time.Sleep(time.Second)
	}
	retransmittedBytes = -holder.GetStats().RetransmittedBytes
	// The hook runs inside the holder's socket write, which holds its mutex.
	holder.host.SetDropHook(func(_ netip.AddrPort, datagram []byte) bool {
		const offset = 20_000
		_, number, _ := parseDataHeader(datagram)
		for p := holder.sessionsByKey[reader.peer.Key].recovery.inFlight.first; p != nil && dropCount > 0; p = p.next {
			if len(p.frames) == 0 {
				continue
			}
			sent := p.frames[0].span
			if sent.start <= offset && offset < sent.end && number == p.number+(offset-sent.start)*p.count/(sent.end-sent.start) {
				dropCount--
				return true
			}
		}
		return false
	})
	defer holder.host.SetDropHook(nil)
	elapsed = reader.mustCall(t, holder.peer, newGet(MaxBodySize)).elapsed
	return elapsed, retransmittedBytes + holder.GetStats().RetransmittedBytes
}

func TestEarlyLossResendsOnlyThatPacket(t *testing.T) {
	var lossless time.Duration
	for _, dropCount := range []int{0, 4} {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			elapsed, retransmittedBytes := measureEarlyLoss(t, n, dropCount)
			if dropCount == 0 {
				lossless = elapsed
			}
			if packetCount := math.Round(float64(retransmittedBytes) / 1443); int(packetCount) != dropCount || elapsed > lossless*103/100 {
				t.Errorf("%d drops: %d bytes retransmitted in %v; %v without loss", dropCount, retransmittedBytes, elapsed, lossless)
			}
		})
	}
}

func TestPathMTU(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		holder, reader := path{megabits: 20, rtt: testRTT}.addNodes(n)
		for _, mtu := range []int{1500, 1420, 1260} {
			setLink(t, reader, func(l *netem.Link) { l.MTU = mtu })
			reader.mustCall(t, holder.peer, newGet(MaxBodySize))
			before := holder.GetStats()
			reader.mustCall(t, holder.peer, newGet(rangeSize))
			after := holder.GetStats()
			if size := int((after.SentBytes - before.SentBytes) / (after.SentPackets - before.SentPackets)); size > mtu || size < mtu-40 {
				t.Errorf("MTU %d: the mean packet has %d bytes", mtu, size)
			}
		}
	})
}

func TestRateCapsHoldInEverySecond(t *testing.T) {
	const rate = 500_000
	caps := map[string]func(*Config){
		"UploadRate":   func(c *Config) { c.UploadRate = rate },
		"DownloadRate": func(c *Config) { c.DownloadRate = rate },
	}
	for name, withCap := range caps {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			capped := n.addNode(newLink(50, 0.03), withCap)
			for range 3 {
				if other := n.addNode(newLink(50, 0.03)); name == "UploadRate" {
					startDownload(t, other, capped.peer, 4)
				} else {
					other.Start(capped.peer, newPut(MaxBodySize))
				}
			}
			getBytes := func() int64 { return max(capped.GetStats().SentBytes, capped.GetStats().ReceivedBytes) }
			for second := range 10 {
				before := getBytes()
				time.Sleep(time.Second)
				if ratio := float64(getBytes()-before) / rate; ratio > 1.1 || ratio < 0.9 && second > 0 {
					t.Errorf("%s: second %d used %.2f of the cap", name, second, ratio)
				}
			}
		})
	}
}

func TestClassesShareByWeightAndControlGoesFirst(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		holder, reader := n.addNode(newLink(10, 0)), n.addNode(newLink(100, 0))
		startDownload(t, reader, holder.peer, 8)
		time.Sleep(2 * time.Second)
		upload, repair := newPut(MaxBodySize), newPut(MaxBodySize)
		repair.Message.Class = ClassRepair
		uploading, repairing := holder.Start(reader.peer, upload), holder.Start(reader.peer, repair)
		time.Sleep(4 * time.Second)
		const totalBytes = 3.8 * 10e6 / 8 * 0.96
		for x, weight := range map[*Exchange]float64{uploading: 4, repairing: 1} {
			if share := float64(x.GetAcknowledgedBytes()) / totalBytes * 17; math.Abs(share/weight-1) > 0.2 {
				t.Errorf("the class of weight %v got %.1f of 17 parts", weight, share)
			}
		}
		checkRoundTrips(t, reader.mustCall(t, holder.peer, newGet(0)), 1.2)
	})
}

func TestUplinkEstimate(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		holder := n.addNode(newLink(40, 0.03))
		checkEstimate := func(phase string, megabits float64) {
			t.Helper()
			if estimate := float64(holder.GetLoad().UplinkRate) * 8 / 1e6; math.Abs(estimate/megabits-1) > 0.25 {
				t.Errorf("%s: UplinkRate is %.1f Mbit/s, expected %v", phase, estimate, megabits)
			}
		}
		fast, slow := n.addNode(newLink(100, 0.03)), n.addNode(newLink(2, 0.03))
		fast.mustCall(t, holder.peer, newGet(MaxBodySize))
		checkEstimate("after one transfer", 40)
		for range 200 {
			fast.mustCall(t, holder.peer, newGet(3000))
		}
		checkEstimate("after small replies", 40)
		slow.mustCall(t, holder.peer, newGet(1<<20))
		checkEstimate("after a slow reader", 40)

		startDownload(t, fast, holder.peer, 4)
		startDownload(t, n.addNode(newLink(100, 0.03)), holder.peer, 4)
		time.Sleep(time.Second)
		setLink(t, holder, func(l *netem.Link) { l.Up.Rate = netem.Mbit })
		time.Sleep(3 * time.Second)
		checkEstimate("after the uplink fell", 1)
	})
}

func TestShortPathReachesItsRateQuickly(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		holder, reader := path{megabits: 500, rtt: 100 * time.Microsecond}.addNodes(n)
		for range 3 {
			reader.mustCall(t, holder.peer, newGet(MaxBodySize))
		}
		if megabits := holder.GetLoad().UplinkRate * 8 / netem.Mbit; megabits < 400 {
			t.Errorf("UplinkRate is %d Mbit/s, expected about 500", megabits)
		}
	})
}

func TestDelayOfSmallMessagesSaysNothingAboutTheUplink(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		link := newLink(100, 0)
		link.Jitter = 300 * time.Millisecond
		holder, reader := n.addNode(link), n.addNode(newLink(100, 0))
		for range 2000 {
			reader.Start(holder.peer, newGet(100))
			time.Sleep(20 * time.Millisecond)
		}
		if rate := holder.GetLoad().UplinkRate; rate != 0 {
			t.Errorf("UplinkRate = %d, expected it to stay unknown", rate)
		}
	})
}

// BenchmarkLoopback downloads ranges over a real socket. Both endpoints are in this process.
func BenchmarkLoopback(b *testing.B) {
	holder, reader := startLoopbackNode(b), startLoopbackNode(b)
	slots := make(chan struct{}, 32)
	call := newGet(rangeSize)
	call.OnSegments = func([]Segment) {}
	call.OnDone = func(_ Response, err error) {
		if <-slots; err != nil && !reader.isClosed {
			b.Error(err)
		}
	}
	b.SetBytes(rangeSize)
	b.ReportAllocs()
	for b.Loop() {
		slots <- struct{}{}
		reader.Start(holder.peer, call)
	}
}

func BenchmarkHandshake(b *testing.B) {
	holder, reader := startLoopbackNode(b), startLoopbackNode(b)
	b.ReportAllocs()
	for b.Loop() {
		_ = reader.runCall(holder.peer, newGet(100))
		reader.DropSessions()
	}
}

func BenchmarkPacketCipher(b *testing.B) {
	for name, useAES := range map[string]bool{"AES-GCM": true, "ChaCha20-Poly1305": false} {
		b.Run(name, func(b *testing.B) {
			sealer, packet := newPacketCipher([32]byte{}, useAES), make([]byte, 1472-tagSize, 1472)
			b.SetBytes(1472)
			for b.Loop() {
				sealer.sealPacket(packet)
			}
		})
	}
}
