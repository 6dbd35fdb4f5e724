package node_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

var measuresLargeNetwork = flag.Bool("large-network", false, "also run TestMeasureReadersInALargeNetwork")

// fileSeries is what a mirror or a gateway does: it fetches one file after another.
type fileSeries struct {
	downlinkRate                     int64
	router                           netem.NAT
	fileCount, chunkCount, chunkSize int
	pause                            time.Duration
}

// run returns the time of each file, and the statistics of the reader's link.
func (s fileSeries) run(t *testing.T) (times []time.Duration, stats netem.HostStats) {
	network := newLargeNetwork(t)
	reader := network.addReader(s.downlinkRate, s.router)
	for range s.fileCount {
		startTime := time.Now()
		s.fetchFile(t, reader, network.addFile(s.chunkCount, s.chunkSize))
		times = append(times, time.Since(startTime))
		time.Sleep(s.pause)
	}
	return times, reader.Host.GetStats()
}

// fetchFile keeps 128 MiB of chunks open, as get does.
func (s fileSeries) fetchFile(t *testing.T, reader *nodetest.Member, keys []chunk.Key) {
	window := make(chan struct{}, 128<<20/s.chunkSize)
	for index, key := range keys {
		window <- struct{}{}
		pending := reader.StartFetch(t.Context(), download.Request{
			Key: key, Size: s.chunkSize, Stream: 1, IsUnordered: true, FollowingBytes: int64(len(keys)-1-index) * int64(s.chunkSize),
		})
		go func() {
			if result := <-pending; result.Err != nil {
				t.Error(result.Err)
			}
			<-window
		}()
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

func getPercentile(times []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(times))[(len(times)*percent+99)/100-1].Round(time.Millisecond)
}

// With all their holders, the files take 1,000 dials within 12 s, well above the burst of the smallest router.
func TestFastReaderBehindNATDoesNotWaitForDials(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		series := fileSeries{downlinkRate: 1000 * netem.Mbit, router: netem.NAT{Type: netem.NATStrict}, fileCount: 18, chunkCount: 12, chunkSize: 1 << 20}
		times, stats := series.run(t)
		if slowest := slices.Max(times); slowest > 2500*time.Millisecond || stats.PeakNATMappings > 1000 {
			t.Errorf("the slowest file took %v with %d NAT entries, expected at most 2.5 s and 1,000", slowest, stats.PeakNATMappings)
		}
	})
}

func TestMeasureReadersInALargeNetwork(t *testing.T) {
	if !*measuresLargeNetwork {
		t.Skip("needs -large-network")
	}
	strict, small := netem.NAT{Type: netem.NATStrict}, netem.NAT{Type: netem.NATStrict, TableLimit: 1024}
	for name, series := range map[string]fileSeries{
		"gigabit/reachable":   {1000 * netem.Mbit, netem.NAT{}, 40, 12, chunk.MaxSize, 0},
		"gigabit/nat":         {1000 * netem.Mbit, strict, 40, 12, chunk.MaxSize, 0},
		"gigabit/small_table": {1000 * netem.Mbit, small, 40, 12, chunk.MaxSize, 0},
		"paused/reachable":    {1000 * netem.Mbit, netem.NAT{}, 40, 18, chunk.MaxSize, 3 * time.Second},
		"paused/nat":          {1000 * netem.Mbit, strict, 40, 18, chunk.MaxSize, 3 * time.Second},
		"300_mbit/reachable":  {300 * netem.Mbit, netem.NAT{}, 40, 12, chunk.MaxSize, 0},
		"300_mbit/nat":        {300 * netem.Mbit, strict, 40, 12, chunk.MaxSize, 0},
		"50_mbit/reachable":   {50 * netem.Mbit, netem.NAT{}, 30, 12, chunk.MaxSize, 0},
		"50_mbit/nat":         {50 * netem.Mbit, strict, 30, 12, chunk.MaxSize, 0},
		"1_gb/reachable":      {1000 * netem.Mbit, netem.NAT{}, 4, 240, chunk.MaxSize, 0},
		"1_gb/nat":            {1000 * netem.Mbit, strict, 4, 240, chunk.MaxSize, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				times, stats := series.run(t)
				t.Logf("%s: p50 %v, p90 %v, max %v; at most %d NAT entries; %d packets found the table full", name,
					getPercentile(times, 50), getPercentile(times, 90), getPercentile(times, 100), stats.PeakNATMappings, stats.NATTableDrops)
			})
		})
	}
}
