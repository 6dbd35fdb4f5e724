package pathprobe

import (
	"math"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func TestProberMeasuresRoundTripsAndLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 40 * time.Millisecond
		// The last machine belongs to another run, and so answers nothing.
		runIDs := []uint32{1, 1, 1, 1, 2}
		network := netem.NewTestNetwork(t)
		var hosts []*netem.Host
		var addresses []netip.AddrPort
		for range runIDs {
			host := network.MustAddHost(netem.HostConfig{Link: netem.NewLink(0, 0, roundTrip, 0)})
			hosts, addresses = append(hosts, host), append(addresses, host.LocalAddress())
		}
		var probers []*Prober
		for machine, runID := range runIDs {
			probers = append(probers, Start(hosts[machine], addresses, machine, runID))
			defer probers[machine].Close()
		}
		time.Sleep(10 * time.Second)
		probers[0].TakeStats()
		time.Sleep(20 * time.Second)
		stats := probers[0].TakeStats()
		if math.Abs(float64(stats.AnsweredCount-750)) > 2 || math.Abs(float64(stats.LostCount-250)) > 2 {
			t.Errorf("%d probes were answered and %d lost, expected 750 and 250", stats.AnsweredCount, stats.LostCount)
		}
		if median := stats.RoundTrips.GetPercentile(0.5); (median - roundTrip).Abs() > 3*time.Millisecond {
			t.Errorf("the median round trip is %v, expected %v", median, roundTrip)
		}
	})
}
