package report

import (
	"math"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func TestTrimmedHistoryKeepsPathsAndMessages(t *testing.T) {
	h := buildHistory(0)
	h.Samples = nil
	for index := range 12 {
		sample := &history.Sample{Time: trace.Seconds(20 + index), Counters: history.Counters{
			history.AnsweredProbes: 1, history.LostProbes: 3, history.MessagePrefix + "GET": 2,
		}}
		sample.RoundTrips.Record(time.Duration(index+1) * time.Millisecond)
		h.Samples = append(h.Samples, sample)
	}
	TrimHistory(h)
	built := Build(h)
	if paths := built.Host.Paths; paths.ProbeCount != 48 || paths.LossRatio != 0.75 || math.Round(float64(paths.P50)) != 6 || math.Round(float64(paths.P99)) != 12 {
		t.Errorf("paths are %+v, expected 48 probes, 75%% lost, and round trips of 6 and 12 ms", paths)
	}
	if count := built.Messages["GET"]; count != 24 {
		t.Errorf("%d GET messages, expected 24", count)
	}
}

func TestDenseSectionHasOnlyDenseNodesAndKeys(t *testing.T) {
	h := buildHistory(0)
	h.Ends[0].Nodes = []history.NodeSummary{{SampleCount: 1, Memory: 9e6}, {SampleCount: 1, Memory: 20e6, IsDense: true}}
	h.Operations = append(h.Operations, &history.Operation{
		Kind: trace.Lookup, Label: trace.LabelDense, Client: history.Client{Version: 3}, Result: history.Result{Outcome: history.Success, Elapsed: 0.07},
	})
	getValue := decodeReport(t, Build(h))
	for key, expected := range map[string]float64{"node.memory_mb.mean": 14.5, "dense.node.memory_mb.mean": 20, "lookup.max_ms": 50, "dense.lookup.p50_ms": 70} {
		if actual := getValue(key); actual != expected {
			t.Errorf("%s is %v, expected %v", key, actual, expected)
		}
	}
}

func TestExcludedDownloadsAreNotMeasured(t *testing.T) {
	h := buildHistory(0)
	count := ExcludeDownloads(h, func(download *history.Operation) bool { return download.ID <= 55 })
	if remaining := Build(h).Download.Count; count != 50 || remaining != 150 {
		t.Errorf("%d downloads were excluded and %d remain, expected 50 and 150", count, remaining)
	}
}

func TestReadsOfAMachineThatIsCutOffAreNotMeasured(t *testing.T) {
	h := buildHistory(0)
	h.Runs[0].Clients = []int{0}
	if err := AddCutOff(h, 0, 170, 400); err != nil {
		t.Fatal(err)
	}
	if count := Build(h).Download.Count; count != 50 {
		t.Errorf("%d downloads are measured, expected the 50 that ended by 170 s", count)
	}
}

func TestCutOffExcusesATimeoutButNoDenial(t *testing.T) {
	for outcome, expected := range map[history.Outcome]history.Outcome{history.Timeout: history.Interrupted, history.NotFound: history.NotFound} {
		h := buildHistory(0)
		h.Runs[0].Clients = []int{0}
		download := &history.Operation{Kind: trace.Download, Start: 160, Result: history.Result{Outcome: outcome, Elapsed: 30}}
		h.Operations = append(h.Operations, download)
		if err := AddCutOff(h, 0, 170, 400); err != nil || download.Outcome != expected {
			t.Errorf("outcome %s became %s with error %v, expected %s", outcome, download.Outcome, err, expected)
		}
	}
}

func TestReadsOfFilesThatTheSetupLacksAreNotMeasured(t *testing.T) {
	h := buildHistory(0)
	h.Incidents = []*history.Incident{{Kind: history.SetupError}}
	h.Operations[len(h.Operations)-1].File = 1 // The only one with an upload.
	if built := Build(h); built.Download.Count != 1 || built.ErrorCount != 1 {
		t.Errorf("%d downloads and %d errors, expected 1 of each", built.Download.Count, built.ErrorCount)
	}
}
