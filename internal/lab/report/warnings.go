package report

import (
	"fmt"

	"github.com/lumen-archive/lumen/internal/lab/history"
)

const (
	// minP99SampleCount is the number of samples below which a 99th percentile is only indicative.
	minP99SampleCount = 1000
	// maxCPURatio is the load above which the figures measure the host.
	maxCPURatio = 0.85
	// maxLateness, in milliseconds, is where a late emulator starts to look like a queue to the nodes.
	maxLateness = 10
)

func (b *builder) addWarnings() {
	warnIf := func(condition bool, format string, arguments ...any) {
		if condition {
			b.Warnings = append(b.Warnings, fmt.Sprintf(format, arguments...))
		}
	}
	warnIf(b.Host.CPURatio > maxCPURatio, "host CPU was %.0f%%: the figures measure the host", 100*b.Host.CPURatio)
	warnIf(b.Host.LatenessP99 > maxLateness, "1%% of the packets were over %.0f ms late: the host delays the nodes", b.Host.LatenessP99)
	warnIf(len(b.history.Runs) < b.MachineCount, "only %d of %d machines have results", len(b.history.Runs), b.MachineCount)
	warnIf(b.Scale != 0 && b.Scale != 1, "link rates and file sizes are scaled by %v", b.Scale)
	if b.Download != nil {
		warnIf(b.Download.Count < minP99SampleCount, "download p99 rests on %d samples, fewer than %d", b.Download.Count, minP99SampleCount)
	}
	if b.Lookup != nil {
		warnIf(b.Lookup.Count < minP99SampleCount, "lookup p99 rests on %d samples, fewer than %d", b.Lookup.Count, minP99SampleCount)
	}
	warnIf(len(b.TimeoutCauses) > 0, "chunks timed out: %s", formatCounts(b.TimeoutCauses))
	counts := countOutcomes(b.history.Operations)
	warnIf(counts[history.Interrupted] > 0, "%d operations were due while their machine was down", counts[history.Interrupted])
	warnIf(counts[history.Skipped] > 0, "%d downloads were skipped because their upload failed", counts[history.Skipped])
	sharedCount := len(filter(b.measured, func(operation *history.Operation) bool { return operation.SharedLink }))
	warnIf(sharedCount > 0, "%d downloads shared a link with an earlier, slow one", sharedCount)
}
