package report

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/checker"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// buildHistory has 200 measured downloads with slowdowns 1.01 to 3.00, of which the slowest
// failureCount fail, and a slower one in the warm-up.
func buildHistory(failureCount int) *history.History {
	header := trace.Header{Name: "<example>", Timing: trace.Timing{WarmUp: 10, Measure: 100}, Goals: map[string]string{
		"download.slowdown_p50": "<= 2", "download.slowdown_p99": "<= 2", "no.such_key": ">= 0",
	}}
	h := &history.History{
		Runs: []*history.Run{{Header: header, MachineCount: 1}}, Ends: []*history.End{{Time: 120}},
		Samples: []*history.Sample{
			{Time: 5, CPURatio: 1, Counters: history.Counters{history.SentBytes: 1e9}},
			{Time: 50, CPURatio: 0.5, Counters: history.Counters{history.SentBytes: 1700, history.DeliveredBytes: 1000}},
		},
		Operations: []*history.Operation{
			{ID: 1, Kind: trace.Download, Background: true, Ideal: 1, Result: history.Result{Outcome: history.Success, Elapsed: 9}},
			{ID: 2, Kind: trace.Upload, File: 1, Start: 5, Result: history.Result{Outcome: history.Success, SavedChunks: []history.SavedChunk{
				{Time: 1, Size: 999, Signers: []int{0, 1, 2, 3, 4}}, {Time: 20, Size: 100, Signers: []int{0, 1, 2, 3, 4}},
			}}},
			{ID: 3, Kind: trace.Lookup, Client: history.Client{Version: 3}, Result: history.Result{Outcome: history.Success, Elapsed: 0.05}},
			{ID: 4, Kind: trace.Lookup, Client: history.Client{Version: 3, IsNew: true}, Result: history.Result{Outcome: history.Success, Elapsed: 0.5}},
			{ID: 5, Kind: trace.Stream, Label: trace.LabelHotKey, Result: history.Result{Stream: &history.Stream{
				StartMilliseconds: []int32{100, 200, 6000, 7000}, LatencyMilliseconds: []int32{-1, 4000, 30, 40},
				Outcomes: map[history.Outcome]int{history.Success: 3, history.Timeout: 1},
			}}},
		},
	}
	for rank := 1; rank <= 200; rank++ {
		result := history.Result{Outcome: history.Success, Elapsed: trace.Seconds(100 + rank)}
		if rank > 200-failureCount {
			result = history.Result{Outcome: history.Timeout, Elapsed: 1}
		}
		h.Operations = append(h.Operations, &history.Operation{ID: 5 + rank, Kind: trace.Download, Start: 20, Ideal: 100, Result: result})
	}
	return h
}

func decodeReport(t *testing.T, r *Report) func(key string) any {
	t.Helper()
	var encoded bytes.Buffer
	var document any
	if err := r.WriteJSON(&encoded); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(encoded.Bytes(), &document); err != nil {
		t.Fatal(err)
	}
	return func(key string) any { return findValue(document, key) }
}

func TestReportHasTheDocumentedFigures(t *testing.T) {
	built := Build(buildHistory(2))
	expected := map[string]float64{
		"download.count": 200, "download.success_ratio": 0.99, "download.slowdown_p50": 2, "download.slowdown_p99": 2.98,
		"lookup.count": 1, "lookup.success_ratio": 1, "lookup.p50_ms": 50, "lookup.p99_ms": 50, "lookup.groups.new_reader.p99_ms": 500,
		"hot_key.count": 4, "hot_key.success_ratio": 0.75, "hot_key.p99_ms": 40,
		"send_ratio": 1.2, "send_ratio_all": 1.13333, "host.cpu_ratio": 0.5,
	}
	for _, kind := range checker.Kinds {
		expected["violations."+kind] = 0
	}
	getValue := decodeReport(t, built)
	for key, value := range expected {
		if actual := getValue(key); actual != value {
			t.Errorf("%s is %v, expected %v", key, actual, value)
		}
	}
	if goals := built.Goals; !goals[0].IsMet || goals[1].IsMet || goals[2].IsMet {
		t.Errorf("goals are %+v, expected only the first to be met", goals)
	}
}

func TestFailuresCountAsInfinite(t *testing.T) {
	built := Build(buildHistory(3))
	if p99 := decodeReport(t, built)("download.slowdown_p99"); p99 != infinityValue {
		t.Errorf("p99 with 1.5%% failures is %v, expected %v", p99, infinityValue)
	}
	var table, page bytes.Buffer
	if err := built.WriteTable(&table); err != nil || !strings.Contains(table.String(), "inf") {
		t.Errorf("the table lacks an infinite figure, or failed: %v\n%s", err, &table)
	}
	if err := built.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	for text, isExpected := range map[string]bool{"<polyline": true, "&lt;example&gt;": true, "NaN": false, "Inf": false, "ZgotmplZ": false, "http": false} {
		if strings.Contains(page.String(), text) != isExpected {
			t.Errorf("the page contains %q: %v, expected %v", text, !isExpected, isExpected)
		}
	}
}

func TestCausesAddUpToTheSlowdown(t *testing.T) {
	const full = 250_000 // Bytes in an interval at 8 Mbit/s.
	causes := findCauses(&history.Operation{
		Size: 3 * full, Ideal: 0.25, Client: history.Client{Link: trace.Link{Downlink: 8e6}},
		Result: history.Result{Elapsed: 2.4, Detail: &history.Detail{
			ManifestTime:  0.25,
			Chunks:        []history.ChunkFetch{{Start: 0.25, Trace: download.Trace{FirstBlock: 250 * time.Millisecond}}},
			ReceivedBytes: []int64{0, 0, full / 2, full, 0, 0, full, full, 0, 0},
		}},
	})
	expected := Causes{Payload: 3, Overhead: 0.5, Manifest: 1, FirstBlock: 1, RampUp: 0.5, Stalls: 2, Tail: 1.6}
	for index, field := range causes.listFields() {
		if math.Abs(float64(*field-*expected.listFields()[index])) > 1e-9 {
			t.Fatalf("causes are %+v, expected %+v", causes, expected)
		}
	}
}

func TestSelectedIntervalHasOnlyItsOperationsAndTraffic(t *testing.T) {
	h := buildHistory(0)
	SelectInterval(h, 0, 10)
	built := Build(h)
	if download := built.Download; download.Count != 1 || download.P50 != 9 {
		t.Errorf("%d downloads with p50 %v, expected the one with a slowdown of 9", download.Count, download.P50)
	}
	if sent, saved := built.Counters[history.SentBytes], built.Upload.SavedBytes; sent != 1e9 || saved != 999 {
		t.Errorf("%d bytes sent and %d saved, expected 1e9 and 999", sent, saved)
	}
}

func TestBackgroundBytesAreNotChargedToDownloads(t *testing.T) {
	h := buildHistory(0)
	h.Samples[1].Counters[history.BackgroundBytes] = 600
	if built := Build(h); built.SendRatio != 1.1 || built.SendRatioBound != 1.2 {
		t.Errorf("send ratio %v with bound %v, expected 1.1 and 1.2", built.SendRatio, built.SendRatioBound)
	}
}
