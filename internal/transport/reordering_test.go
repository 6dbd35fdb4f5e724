package transport

import (
	"math"
	"testing"
	"time"
)

func TestMissedPacketsExcludesReorderedPackets(t *testing.T) {
	for _, lossRatio := range []float64{0, 0.1} {
		runEmulated(t, 1, func(t *testing.T, n testNetwork) {
			link := newLink(50, 0)
			link.Up.Loss = lossRatio
			link.ReorderRatio, link.ReorderDelay = 0.25, 3*time.Millisecond
			holder, reader := n.addNode(link), n.addNode(newLink(0, 0))
			reader.mustCall(t, holder.peer, newGet(2<<20))
			stats := reader.GetStats()
			if actual := float64(stats.MissedPackets) / float64(stats.MissedPackets+stats.ReceivedPackets); math.Abs(actual-lossRatio) > 0.04 {
				t.Errorf("MissedPackets gives a loss ratio of %.2f, expected %.2f", actual, lossRatio)
			}
		})
	}
}
