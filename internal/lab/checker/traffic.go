package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// sendRatioLimit is the exclusive limit of bytes sent per byte delivered.
	sendRatioLimit = 1.5
	// minBulkFileSize is a tenth of the size of the archive's smallest files.
	minBulkFileSize = 2e6
)

// checkSendRatio covers the whole workload. Duplicate data is limited in every run. All other traffic is
// charged too if most delivered bytes are of bulk downloads: a run of smaller reads measures the cost of membership.
func checkSendRatio(h *history.History) []Violation {
	totals := history.Counters{}
	for _, sample := range slices.Concat(h.Samples, h.UnmeasuredSamples) {
		if sample.Time > 0 {
			totals.Add(sample.Counters, 1)
		}
	}
	delivered := totals[history.DeliveredBytes]
	sent, description := delivered+totals[history.DuplicateBytes]+totals[history.HedgedBytes], "bytes of data and duplicates"
	if bulkBytes, savedBytes := sumTransfers(h); 2*bulkBytes > delivered {
		// Nodes of an older binary do not count their background bytes.
		if ipBytes := totals[history.SentBytes] - max(totals[history.BackgroundBytes], requiredSignerCount*savedBytes); ipBytes > sent {
			sent, description = ipBytes, "IP bytes"
		}
	}
	if delivered == 0 || float64(sent) < sendRatioLimit*float64(delivered) {
		return nil
	}
	return []Violation{{Kind: SendRatio, Count: 1, Detail: fmt.Sprintf("%d %s were sent for %d delivered bytes: a ratio of %.3f, expected under %v",
		sent, description, delivered, float64(sent)/float64(delivered), sendRatioLimit)}}
}

// sumTransfers returns the bytes of the workload's successful bulk downloads, and those of its saved chunks.
func sumTransfers(h *history.History) (bulkBytes, savedBytes int64) {
	minSize := minBulkFileSize * cmp.Or(h.Runs[0].Header.Scale, 1)
	for _, operation := range h.Operations {
		if operation.Start < 0 {
			continue
		}
		if operation.Kind == trace.Download && operation.Outcome == history.Success && float64(operation.Size) >= minSize {
			bulkBytes += int64(operation.Size)
		}
		for _, chunk := range slices.Concat(operation.SavedChunks, operation.ParityChunks) {
			savedBytes += int64(chunk.Size)
		}
	}
	return bulkBytes, savedBytes
}
