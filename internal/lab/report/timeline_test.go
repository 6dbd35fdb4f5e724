package report

import (
	"bytes"
	"encoding/xml"
	"io"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// buildDriftingHistory has two nodes for 10 minutes. In the second half their memory is doubled, the requests
// are tripled, and one download fails.
func buildDriftingHistory() *history.History {
	header := trace.Header{Timing: trace.Timing{Measure: 600}}
	h := &history.History{Runs: []*history.Run{{Header: header, MachineCount: 1, StorageNodes: []int{0, 1}}}, Ends: []*history.End{{Time: 600}}}
	for second := range 600 {
		time, half := trace.Seconds(second), second/300
		h.Samples = append(h.Samples, &history.Sample{Time: time, Counters: history.Counters{
			history.StorageSamples: 2, history.MemoryBytes: int64(1+half) * 20e6, history.FullNodes: int64(half),
		}})
		h.Operations = append(h.Operations, &history.Operation{ID: 1 + second, Kind: trace.Download, Start: time, Ideal: 4, Result: history.Result{
			Outcome: history.Success, Elapsed: 5, ChunkCount: 2, RequestCount: 10 + 20*half,
		}})
	}
	h.Operations[400].Outcome = history.Timeout
	return h
}

func TestTimelineShowsDrift(t *testing.T) {
	built := Build(buildDriftingHistory())
	for name, expected := range map[string]Number{"memory_mb": 2, "requests_per_chunk": 3, "slowdown_p99": 1} {
		if built.Drift[name] != expected {
			t.Errorf("drift of %s is %v, expected %v", name, built.Drift[name], expected)
		}
	}
	last := built.Timeline[periodCount-1]
	for name, expected := range map[string]Number{"memory_mb": 20, "requests_per_chunk": 15, "slowdown_p50": 1.25, "full_percent": 50, "running_percent": 100} {
		if last.Figures[name] != expected {
			t.Errorf("%s from %v s is %v, expected %v", name, last.From, last.Figures[name], expected)
		}
	}
}

func TestPlotIsValidWithFailedDownloads(t *testing.T) {
	var plot bytes.Buffer
	if err := Build(buildDriftingHistory()).WritePlot(&plot); err != nil {
		t.Fatal(err)
	}
	var image struct {
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"svg>svg>polyline"`
	}
	if err := xml.Unmarshal(plot.Bytes(), &image); err != nil || len(image.Lines) == 0 {
		t.Fatalf("the plot has %d lines, and error %v", len(image.Lines), err)
	}
	for _, line := range image.Lines {
		if len(strings.Fields(line.Points)) != periodCount || strings.Trim(line.Points, "0123456789-., ") != "" {
			t.Errorf("points are %q, expected %d finite ones", line.Points, periodCount)
		}
	}
	if Build(buildHistory(0)).WritePlot(io.Discard) == nil {
		t.Error("expected an error for a run of 100 s")
	}
}
