package runner

import (
	"fmt"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/netem"
)

const progressInterval = 5 * time.Second

func (r *runner) printProgress(format string, arguments ...any) {
	if r.options.Progress != nil {
		_, _ = fmt.Fprintf(r.options.Progress, "%6.1fs  %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// printActivity describes the latest progressInterval.
func (r *runner) printActivity() {
	state := fmt.Sprintf("setup, %d files to preload", r.pendingPreloads)
	if r.isWorkloadRunning {
		outcomes := map[history.Outcome]int{}
		for _, operation := range r.history.Operations {
			if operation.ID != 0 {
				outcomes[operation.Outcome]++
			}
		}
		state = fmt.Sprintf("t=%.0f, %d open, %s", r.getTime(), len(r.openOperations), strings.TrimPrefix(fmt.Sprint(outcomes), "map"))
	}
	if r.collectProbes(); r.prober != nil {
		getP99 := func(h netem.Histogram) int64 { return h.GetPercentile(0.99).Milliseconds() }
		state += fmt.Sprintf("; p99 lateness %d ms, p99 probe %d ms, %d probes lost",
			getP99(r.activity.lateness), getP99(r.activity.roundTrips), r.activity.counters[history.LostProbes])
	}
	getRate := func(name string) float64 { return float64(r.activity.counters[name]) / progressInterval.Seconds() }
	r.printProgress("%.0f Mbit/s, %.0f requests/s, %.0f host drops/s, cores: %.1f storage + %.1f clients; %s", getRate(history.SentBytes)*8/1e6,
		getRate(history.Requests), getRate(history.HostDrops), getRate(history.StorageCPU)/1e6, getRate(history.ClientCPU)/1e6, state)
	r.activity = newActivity()
}
