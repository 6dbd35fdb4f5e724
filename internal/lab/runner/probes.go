package runner

import (
	"net/netip"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/pathprobe"
	"github.com/lumen-archive/lumen/internal/lab/worker"
	"github.com/lumen-archive/lumen/internal/udp"
)

// startProber uses the port after those of each machine's processes.
func (r *runner) startProber() error {
	var addresses []netip.AddrPort
	for _, first := range r.options.Cluster.Addresses {
		addresses = append(addresses, netip.AddrPortFrom(first.Addr(), first.Port()+uint16(r.layout.portCount)))
	}
	conn, err := udp.Listen(worker.GetListenAddress(addresses[r.machine]))
	if err == nil {
		r.prober = pathprobe.Start(conn, addresses, r.machine, r.getRunID())
	}
	return err
}

// collectProbes adds the results since the previous call to the current sample.
func (r *runner) collectProbes() {
	if r.prober == nil {
		return
	}
	stats := r.prober.TakeStats()
	counters := history.Counters{history.AnsweredProbes: stats.AnsweredCount, history.LostProbes: stats.LostCount}
	for _, total := range []*activity{&r.sampler.activity, &r.activity} {
		total.counters.Add(counters, 1)
		total.roundTrips.Merge(stats.RoundTrips)
	}
}
