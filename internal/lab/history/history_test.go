package history

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func TestLogSurvivesATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	for id := range 3 {
		log, h, err := OpenLog(path)
		if err != nil {
			t.Fatal(err)
		}
		if len(h.Operations) != id {
			t.Fatalf("the log holds %d operations, expected %d", len(h.Operations), id)
		}
		log.Append(Record{Operation: &Operation{ID: id}})
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, append(data, "{\"operation\":\x00\x00\n{\"operation\":{}}"...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func encodeResult(t testing.TB, run Run) []byte {
	t.Helper()
	var encoded bytes.Buffer
	h := History{Runs: []*Run{&run}, Operations: []*Operation{{ID: run.Machine}}}
	if err := h.WriteResult(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func TestMergeResults(t *testing.T) {
	first := Run{Format: Format, StartTime: time.Unix(100, 0)}
	second := Run{Format: Format, StartTime: first.StartTime, Machine: 1}
	for expected, data := range map[string][]byte{
		"":               encodeResult(t, second),
		"appears twice":  encodeResult(t, first),
		"with seed 9":    encodeResult(t, Run{Format: Format, StartTime: first.StartTime, Machine: 1, Header: trace.Header{Seed: 9}}),
		"format is 0":    encodeResult(t, Run{Machine: 1}),
		"unexpected EOF": encodeResult(t, second)[:40],
	} {
		paths := []string{filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")}
		for index, content := range [][]byte{encodeResult(t, first), data} {
			if err := os.WriteFile(paths[index], content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		h, err := MergeResults(paths)
		if expected == "" && (err != nil || len(h.Operations) != 2) || expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("merge gave %+v, %v; expected the error %q", h, err, expected)
		}
	}
}

func FuzzReadResult(f *testing.F) {
	f.Add(encodeResult(f, Run{Format: Format}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if h := new(History); h.ReadResult(bytes.NewReader(data)) == nil {
			_ = h.checkLastRun()
		}
	})
}
