package node

import (
	"io/fs"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/traffic"
)

func TestTrafficTotalsAddUpOverRuns(t *testing.T) {
	var diskErr error
	file := stateFile{fs: disk.OS, path: filepath.Join(t.TempDir(), trafficFileName), prepare: func() error { return diskErr }}
	for index, run := range []struct {
		diskErr           error
		expectedSentBytes int64
	}{{nil, 1000}, {fs.ErrNotExist, 2000}, {nil, 2000}, {nil, 3000}} {
		meter := &trafficMeter{
			file: file, now: time.Now, logger: slog.New(slog.DiscardHandler),
			readCounters: func() traffic.Totals { return traffic.Totals{SentBytes: 1000} },
		}
		meter.loadLedger()
		diskErr = run.diskErr
		if err := meter.saveLedger(); err != nil {
			t.Fatal(err)
		}
		if actual := meter.getStatus().Lifetime.SentBytes; actual != run.expectedSentBytes {
			t.Errorf("run %d counts %d sent bytes, expected %d", index, actual, run.expectedSentBytes)
		}
	}
}
