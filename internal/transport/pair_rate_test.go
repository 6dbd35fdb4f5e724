package transport

import (
	"testing"
	"time"
)

func TestPacketsOfSlowerSendersShowTheDownlinksRate(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, network testNetwork) {
		const downlinkMegabits = 400
		reader := network.addNode(newLink(downlinkMegabits, 0))
		var downloads []*download
		for range 3 {
			downloads = append(downloads, startDownload(t, reader, network.addNode(newLink(50, 0)).peer, 2))
		}
		time.Sleep(time.Second)
		for _, d := range downloads {
			d.stop()
		}
		if megabits := reader.GetStats().PeakPairRate * 8 / 1e6; megabits < 0.9*downlinkMegabits || megabits > 1.05*downlinkMegabits {
			t.Errorf("PeakPairRate is %.0f Mbit/s, expected about %d", megabits, downlinkMegabits)
		}
	})
}
