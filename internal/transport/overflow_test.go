package transport

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// The peer states no rate limit, as a reader of the first release does not.
func TestLossesBehindAPolicerAreBoundedByTheDeliveredBytes(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const rangeCount = 64
		link := newLink(100, 0)
		holder := n.addNode(link)
		holder.SetNominalRate(link.Up.Rate / 8)
		link.Down = netem.Direction{Rate: 256_000, PolicerBurst: 6000}
		reader := n.addNode(link)
		for range rangeCount {
			reader.mustCall(t, holder.peer, newGet(SegmentSize))
		}
		if ratio := float64(n.GetStats().SentBytes) / (rangeCount * SegmentSize); ratio > 1.5 {
			t.Errorf("the send ratio is %.2f, expected at most 1.5", ratio)
		}
	})
}

func TestSessionRegainsItsRateAfterLosingAWholeFlight(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		holder, reader := n.addNode(newLink(20, 0)), n.addNode(newLink(100, 0))
		holder.SetNominalRate(20 * netem.Mbit / 8)
		d := startDownload(t, reader, holder.peer, 8)
		for _, isOutage := range []bool{false, true, false} {
			setLink(t, reader, func(l *netem.Link) { l.Outage = isOutage })
			time.Sleep(2 * time.Second)
		}
		if goodput := measureGoodput(time.Second, d); goodput < 16 {
			t.Errorf("the goodput is %.1f Mbit/s 2 s after the outage, expected at least 16", goodput)
		}
	})
}
