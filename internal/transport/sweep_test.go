package transport

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

var (
	sweepFlag         = flag.Bool("sweep", false, "run the emulated measurements, which take minutes")
	controllerFlag    = flag.String("controller", ControllerModel, "Controls.Controller of the measurements")
	transferCountFlag = flag.Int("transfers", 1000, "number of short transfers per measurement")
	unmeasuredFlag    = flag.Bool("unmeasured", false, "the holders of a swarm do not measure their uplinks first")
	seedFlag          = flag.Uint64("seed", 1, "seed of the emulated network in the measurements")
)

func withControllerFlag(c *Config) { c.Controls.Controller = *controllerFlag }

// path is one cell of the sweep. The bottleneck is the holder's uplink unless change moves it.
type path struct {
	megabits int64
	rtt      time.Duration
	loss     float64
	variant  string
	change   func(holder, reader *netem.Link)
}

func (p path) String() string {
	return fmt.Sprintf("%dM,%v,%g%%,%s", p.megabits, p.rtt, 100*p.loss, p.variant)
}

func (p path) addNodes(n testNetwork, options ...func(*Config)) (holder, reader *testNode) {
	holderLink, readerLink := netem.NewLink(p.megabits*netem.Mbit, 0, p.rtt, p.loss), netem.NewLink(0, 0, p.rtt, p.loss)
	if p.change != nil {
		p.change(&holderLink, &readerLink)
	}
	return n.addNode(holderLink, options...), n.addNode(readerLink, options...)
}

// getDepth returns enough open ranges to cover the round trips that repairing a range takes.
func (p path) getDepth() int {
	return 4 + int(6*float64(p.megabits*netem.Mbit/8)*p.rtt.Seconds()/rangeSize)*5/6
}

type steadyState struct {
	// efficiency is goodput over the loss-adjusted link rate.
	efficiency, sendRatio, duplicateRatio float64
	queueDelayP95                         time.Duration
}

func (s steadyState) String() string {
	return fmt.Sprintf("efficiency %.3f  send ratio %.3f  duplicates %.4f  queue p95 %v",
		s.efficiency, s.sendRatio, s.duplicateRatio, s.queueDelayP95.Round(time.Millisecond))
}

func measureSteadyState(t *testing.T, n testNetwork, p path, warmUp, duration time.Duration, options ...func(*Config)) steadyState {
	holder, reader := p.addNodes(n, options...)
	d := startDownload(t, reader, holder.peer, min(p.getDepth(), maxOpenRequests*3/4))
	time.Sleep(warmUp)
	getQueueDelays := func() netem.Histogram {
		if p.variant == "downlink" {
			return reader.host.GetStats().Down.QueueDelay
		}
		return holder.host.GetStats().Up.QueueDelay
	}
	sentBytes, duplicateBytes, queueDelays := n.GetStats().SentBytes, reader.GetStats().DuplicateBytes, getQueueDelays()
	goodput := measureGoodput(duration, d)
	deliveredBytes := goodput * 1e6 / 8 * duration.Seconds()
	return steadyState{
		efficiency:     goodput / float64(p.megabits) / (1 - p.loss),
		sendRatio:      float64(n.GetStats().SentBytes-sentBytes) / deliveredBytes,
		duplicateRatio: float64(reader.GetStats().DuplicateBytes-duplicateBytes) / deliveredBytes,
		queueDelayP95:  getQueueDelays().Subtract(queueDelays).GetPercentile(0.95),
	}
}

var pathVariants = map[string]func(holder, reader *netem.Link){
	"burst-loss": func(h, r *netem.Link) {
		for _, direction := range []*netem.Direction{&h.Up, &h.Down, &r.Up, &r.Down} {
			direction.BurstLoss, direction.Loss = direction.Loss, 0
		}
	},
	"reordering":    func(h, _ *netem.Link) { h.ReorderRatio = 0.05 },
	"jitter":        func(h, r *netem.Link) { h.Jitter, r.Jitter = 10*time.Millisecond, 10*time.Millisecond },
	"ack-loss":      func(_, r *netem.Link) { r.Up.Loss = 0.3 },
	"shallow-queue": func(h, _ *netem.Link) { h.Up.Queue = 5 * time.Millisecond },
	"deep-queue":    func(h, _ *netem.Link) { h.Up.Queue = time.Second },
	"policer":       func(h, _ *netem.Link) { h.Up.PolicerBurst = int(h.Up.Rate / 8 / 20) },
	"mtu-1280":      func(_, r *netem.Link) { r.MTU = 1280 },
	"mtu-1420":      func(h, _ *netem.Link) { h.MTU = 1420 },
	"downlink":      func(h, r *netem.Link) { r.Down.Rate, h.Up.Rate = h.Up.Rate, 4*h.Up.Rate },
}

func listSweepPaths() (paths []path) {
	for _, megabits := range []int64{5, 20, 100, 1000} {
		for _, rtt := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
			for _, loss := range []float64{0, 0.03, 0.1} {
				paths = append(paths, path{megabits, rtt, loss, "plain", nil})
			}
			for variant, change := range pathVariants {
				if megabits == 5 || megabits == 100 {
					paths = append(paths, path{megabits, rtt, 0.03, variant, change})
				}
			}
		}
	}
	return paths
}

func runMeasurement(t *testing.T, name string, measure func(*testing.T, testNetwork) string) {
	if !*sweepFlag {
		t.Skip("needs -sweep")
	}
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runEmulated(t, *seedFlag, func(t *testing.T, n testNetwork) { fmt.Printf("%-36s %s\n", name, measure(t, n)) })
	})
}

func TestSweepSteadyState(t *testing.T) {
	for _, p := range listSweepPaths() {
		runMeasurement(t, p.String(), func(t *testing.T, n testNetwork) string {
			duration := 30 * time.Second
			if p.megabits == 1000 {
				duration = 10 * time.Second
			}
			return measureSteadyState(t, n, p, 5*time.Second, duration, withControllerFlag).String()
		})
	}
}
