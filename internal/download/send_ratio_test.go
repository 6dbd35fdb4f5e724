package download_test

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// sendCase is one download by a new reader from 8 idle nodes of 100 Mbit/s.
type sendCase struct {
	kilobits int64
	// queue is the depth of the reader's queues. If it is negative, its downlink is a policer with that burst.
	queue, roundTrip time.Duration
	loss             float64
	size             int
	// burstSize, if not 0, replaces the burst of a policer, in bytes.
	burstSize int
	// isStale makes the reader remember a link of 1,000 Mbit/s.
	isStale bool
}

func (c sendCase) String() string {
	name := fmt.Sprintf("%dk,queue=%v,rtt=%v,loss=%g,%dkB", c.kilobits, c.queue, c.roundTrip, c.loss, c.size/1000)
	if c.burstSize > 0 {
		name += fmt.Sprintf(",burst=%dkB", c.burstSize/1000)
	}
	if c.isStale {
		name += ",stale"
	}
	return name
}

func (c sendCase) buildLink() netem.Link {
	direction := netem.Direction{Rate: 1000 * c.kilobits, Queue: c.queue.Abs(), Loss: c.loss}
	link := netem.Link{Up: direction, Down: direction, Delay: c.roundTrip/2 - 10*time.Millisecond}
	if c.queue < 0 {
		link.Down.PolicerBurst = max(int(float64(direction.Rate/8)*direction.Queue.Seconds()), 6000, c.burstSize)
	}
	return link
}

var regressionCases = []sendCase{
	{kilobits: 2000, queue: -40 * time.Millisecond, roundTrip: 600 * time.Millisecond, size: 8e6},
	{kilobits: 2000, queue: 12 * time.Millisecond, roundTrip: 2 * time.Second, size: 8e6},
	{kilobits: 8000, queue: -40 * time.Millisecond, roundTrip: 2 * time.Second, size: 20e6},
	{kilobits: 8000, queue: 200 * time.Millisecond, roundTrip: 60 * time.Millisecond, size: 20e6, isStale: true},
}

func listSweepCases() (cases []sendCase) {
	for _, kilobits := range []int64{128, 500, 2000, 8000, 30000} {
		sizes := []int{2e6, 8e6}
		if kilobits > 2000 {
			sizes = []int{5e6, 20e6}
		}
		twoPackets := 24 * time.Second / time.Duration(kilobits)
		for _, queue := range []time.Duration{-40 * time.Millisecond, max(10*time.Millisecond, twoPackets), 200 * time.Millisecond, time.Second} {
			for _, roundTrip := range []time.Duration{60 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
				for _, size := range sizes {
					c := sendCase{kilobits: kilobits, queue: queue, roundTrip: roundTrip, size: size}
					lossy, stale := c, c
					lossy.loss = 0.05
					stale.loss = 0.03
					stale.isStale = true
					cases = append(cases, c, lossy, stale)
				}
			}
		}
	}
	// These bursts end in the middle of the download.
	for _, kilobits := range []int64{2000, 8000, 30000} {
		for _, roundTrip := range []time.Duration{60 * time.Millisecond, 600 * time.Millisecond} {
			for _, sizes := range [][2]int{{2e6, 1e6}, {5e6, 1e6}, {5e6, 2.5e6}, {20e6, 1e6}, {20e6, 3e6}} {
				cases = append(cases, sendCase{kilobits: kilobits, queue: -time.Millisecond, roundTrip: roundTrip, loss: 0.03, size: sizes[0], burstSize: sizes[1]})
			}
		}
	}
	return cases
}

// trafficCounts are in bytes.
type trafficCounts struct{ retransmitted, duplicate, initiations float64 }

func countTraffic(members []*nodetest.Member) (counts trafficCounts) {
	for _, member := range members {
		stats := member.GetStatus().Transport
		counts.retransmitted += float64(stats.RetransmittedBytes)
		counts.duplicate += float64(stats.DuplicateBytes)
		counts.initiations += float64(1260 * stats.SentInitiations)
	}
	return counts
}

// countOfferedBytes counts what the nodes send to reader, with IP and UDP headers, before any loss.
func countOfferedBytes(cluster *nodetest.Cluster, reader *nodetest.Member) *atomic.Int64 {
	address := reader.GetAddress()
	var offeredBytes atomic.Int64
	for _, member := range cluster.Nodes {
		member.Host.SetDropHook(func(destination netip.AddrPort, datagram []byte) bool {
			if destination == address {
				offeredBytes.Add(int64(len(datagram) + 28))
			}
			return false
		})
	}
	return &offeredBytes
}

func (c sendCase) run(t *testing.T) {
	cluster := nodetest.NewCluster(t, 8, nil)
	chunks := saveFile(cluster, c.size)
	before := countTraffic(cluster.Nodes)
	options := nodetest.Options{Link: c.buildLink()}
	if c.isStale {
		options.Config.PeerDirectory = t.TempDir()
		writeRememberedCapacity(t, cluster, options.Config.PeerDirectory, `{"bytes_per_second": 118000000}`)
	}
	reader := cluster.CreateMember(options)
	offeredBytes := countOfferedBytes(cluster, reader)
	cluster.Start(reader)
	elapsed := fetchFile(t, reader, chunks).Seconds()
	after, size, host := countTraffic(append(cluster.Nodes, reader)), float64(c.size), reader.Host.GetStats()
	sendRatio := float64(offeredBytes.Load()+host.SentBytes) / size
	slowdown := elapsed / (4*c.roundTrip.Seconds() + size/(125*float64(c.kilobits)*(1-c.loss)))
	t.Logf("%v ratio %.2f slowdown %.2f: reader sent %.2f received %.2f; retransmitted %.2f duplicate %.2f initiations %.2f", c, sendRatio, slowdown,
		float64(host.SentBytes)/size, float64(host.ReceivedBytes)/size,
		(after.retransmitted-before.retransmitted)/size, (after.duplicate-before.duplicate)/size, (after.initiations-before.initiations)/size)
	if sendRatio > maxSendRatio {
		t.Errorf("expected a send ratio of at most %v", maxSendRatio)
	}
}

func TestSendRatioOnAnyLink(t *testing.T) {
	cases := regressionCases
	if *isSweeping {
		cases = listSweepCases()
	}
	for _, c := range cases {
		t.Run(c.String(), func(t *testing.T) { runInBubble(t, c.run) })
	}
}
