package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// withRepairRows makes a node answer each typeGet with rowCount repair rows.
func withRepairRows(rowCount int) func(*Config) {
	return func(c *Config) {
		c.Handler = func(r *Request) {
			body := testData()[:binary.BigEndian.Uint32(r.Header)]
			_ = r.Respond(Message{Type: typeData, Header: r.Header, Body: body, Class: ClassRead, RepairRowCount: rowCount})
		}
	}
}

// newRepairPair returns a reader and a holder with a session that has found its MTU and its rate.
func newRepairPair(t *testing.T, n testNetwork, rowCount int) (reader, holder *testNode) {
	reader, holder = n.addNode(newLink(1000, 0)), n.addNode(newLink(1000, 0), withRepairRows(rowCount))
	for range 3 {
		reader.mustCall(t, holder.peer, newGet(1<<20))
	}
	time.Sleep(time.Second)
	return reader, holder
}

func newRepairedGet(size int) Call {
	call := newGet(size)
	call.AcceptsRepair = true
	return call
}

func TestRepairRowsReplaceTheRetransmissionRound(t *testing.T) {
	// A response of 64 KiB has 46 datagrams, and the first holds its header.
	const size, rowCount = 64 << 10, 4
	for name, test := range map[string]struct {
		dropped    []int
		roundTrips float64
	}{
		"no loss":                  {nil, 1},
		"the header":               {[]int{0}, 1},
		"the last packets":         {[]int{43, 44, 45}, 1},
		"a burst":                  {[]int{10, 11, 12, 13}, 1},
		"body and rows":            {[]int{5, 30, 47}, 1},
		"more packets than rows":   {[]int{5, 10, 15, 20, 25, 30}, 2},
		"the last packet and rows": {[]int{45, 46, 47, 48, 49}, 2.2},
	} {
		t.Run(name, func(t *testing.T) {
			runEmulated(t, 1, func(t *testing.T, n testNetwork) {
				reader, holder := newRepairPair(t, n, rowCount)
				before := holder.GetStats()
				dropDatagrams(holder, test.dropped...)
				call, body := newRepairedGet(size), make([]byte, size)
				call.OnSegments = forEachSegment(func(offset int, data []byte) { copy(body[offset:], data) })
				result := reader.runCall(holder.peer, call)
				if result.err != nil || !bytes.Equal(body, testData()[:size]) || !bytes.Equal(result.Header, call.Message.Header) {
					t.Fatalf("wrong response with header %x, error %v", result.Header, result.err)
				}
				checkRoundTrips(t, result, test.roundTrips)
				time.Sleep(time.Second)
				// Only a header is retransmitted although the rows replace it.
				if byteCount := holder.GetStats().RetransmittedBytes - before.RetransmittedBytes; test.roundTrips == 1 && byteCount > 4 {
					t.Errorf("%d bytes were retransmitted, expected none", byteCount)
				}
				checkNothingIsQueued(t, holder)
			})
		})
	}
}

func checkNothingIsQueued(t *testing.T, node *testNode) {
	t.Helper()
	node.mutex.Lock()
	defer node.mutex.Unlock()
	for _, s := range node.sessionsByID {
		if len(s.requests) > 0 || s.getQueuedBytes() != 0 {
			t.Errorf("%d requests and %d queued bytes are left", len(s.requests), s.getQueuedBytes())
		}
	}
}

func TestResponseCompletesIfItsRepairRowsAreIgnored(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		reader, holder := newRepairPair(t, n, 4)
		dropDatagrams(holder, 7)
		checkRoundTrips(t, reader.mustCall(t, holder.peer, newGet(64<<10)), 2)
	})
}

// An earlier release closes the session on a frame that it does not know.
func TestPeerWithoutTheRepairFlagGetsNoRows(t *testing.T) {
	encoded := parameters{}.appendTo(nil)
	encoded[12] &^= repairFlag
	peer, _, _ := parseParameters(encoded)
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		reader, holder := newRepairPair(t, n, 4)
		holder.mutex.Lock()
		holder.sessionsByKey[reader.peer.Key].peerDecodesRepair = peer.decodesRepair
		holder.mutex.Unlock()
		before := holder.GetStats().RepairBytes
		reader.mustCall(t, holder.peer, newRepairedGet(64<<10))
		if after := holder.GetStats().RepairBytes; before == 0 || after != before {
			t.Errorf("%d repair bytes were sent with the flag and %d without, expected some and none", before, after-before)
		}
	})
}

func TestRepairRowsFollowTheMeasuredLoss(t *testing.T) {
	const size, callCount, gigabit = 128 << 10, 60, 125e6
	for name, test := range map[string]struct {
		down             netem.Direction
		minRows, maxRows int
	}{
		"no loss":     {netem.Direction{}, 0, 0},
		"random loss": {netem.Direction{Loss: 0.03}, 7, 12},
		"bursts":      {netem.Direction{BurstLoss: 0.03, BurstLength: 4}, 15, 25},
	} {
		t.Run(name, func(t *testing.T) {
			runEmulated(t, 1, func(t *testing.T, n testNetwork) {
				rowCount := 0
				link := newLink(1000, 0)
				link.Down = test.down
				reader := n.addNode(link)
				holder := n.addNode(newLink(1000, 0), func(c *Config) {
					c.Handler = func(r *Request) {
						_ = r.Respond(Message{Type: typeData, Body: testData()[:size], Class: ClassRead, RepairRowCount: int(r.Header[0])})
					}
				})
				delayedCount := 0
				for index := range callCount {
					rowCount = reader.ChooseRepairRowCount(holder.peer.Key, size, gigabit)
					call := newRepairedGet(size)
					call.Message.Header[0] = byte(rowCount)
					if reader.mustCall(t, holder.peer, call).elapsed > testRTT*7/4 && index >= callCount/3 {
						delayedCount++
					}
				}
				if rowCount < test.minRows || rowCount > test.maxRows || delayedCount > 2 {
					t.Errorf("%d rows, and %d calls with a second round trip; expected %d to %d, and at most 2", rowCount, delayedCount, test.minRows, test.maxRows)
				}
				for _, slowRate := range []float64{0, 10e6 / 8, 50e6 / 8} {
					if slowCount := reader.ChooseRepairRowCount(holder.peer.Key, size, slowRate); slowCount != 0 {
						t.Errorf("a downlink of %v bytes/s gets %d rows, expected 0", slowRate, slowCount)
					}
				}
			})
		})
	}
}

// The reader's queue overflows while the end of a response arrives, so its rows are lost too.
func TestResponseRecoversFromAnOverflowInOneFurtherRound(t *testing.T) {
	const size, rowCount = 256 << 10, 12
	for _, firstLost := range []int{20, 100, 170} {
		t.Run(fmt.Sprint("firstLost=", firstLost), func(t *testing.T) {
			runEmulated(t, 1, func(t *testing.T, n testNetwork) {
				reader, holder := n.addNode(newLink(1000, 0)), n.addNode(newLink(100, 0), withRepairRows(rowCount))
				holder.SetNominalRate(100e6 / 8)
				reader.mustCall(t, holder.peer, newGet(16<<10))
				time.Sleep(time.Second)
				index, overflowEnd := -1, time.Now().Add(testRTT/2+35*time.Millisecond)
				holder.host.SetDropHook(func(netip.AddrPort, []byte) bool {
					index++
					return index >= firstLost && time.Now().Before(overflowEnd) || index%33 == 32
				})
				result := reader.mustCall(t, holder.peer, newRepairedGet(size))
				if roundTrips := float64(result.elapsed) / float64(testRTT); roundTrips > 2.8 {
					t.Errorf("the call took %.2f round trips, expected at most 2.8", roundTrips)
				}
			})
		})
	}
}

func TestFastPeersLastingBottleneckIsStillFound(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		reader, holder := n.addNode(newLink(10, 0)), n.addNode(newLink(100, 0), withRepairRows(4))
		holder.SetNominalRate(100e6 / 8)
		d := startDownload(t, reader, holder.peer, 4)
		time.Sleep(20 * time.Second)
		if sendRatio := float64(holder.GetStats().SentBytes) / float64(d.getReceivedBytes()); sendRatio > 1.3 {
			t.Errorf("the send ratio is %.2f, expected at most 1.3", sendRatio)
		}
	})
}
