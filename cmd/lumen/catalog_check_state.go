package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/disk"
)

// finishedPass is what the metrics keep of the last complete pass.
type finishedPass struct {
	lumen.CatalogTotals
	IncompleteShardCount int   `json:"incomplete_shard_count"`
	FinishedAt           int64 `json:"finished_at"`
}

// addPass returns the successor of p. A pass that has skipped entries does not show that earlier losses have ended.
func (p finishedPass) addPass(check *lumen.CatalogCheck, now time.Time) finishedPass {
	next := finishedPass{CatalogTotals: check.CatalogTotals, IncompleteShardCount: len(check.IncompleteShards), FinishedAt: now.Unix()}
	if next.IncompleteShardCount+next.UncheckedEntryCount > 0 {
		next.AtRiskCount = max(next.AtRiskCount, p.AtRiskCount)
		next.UnreadableCount = max(next.UnreadableCount, p.UnreadableCount)
		next.LostCount = max(next.LostCount, p.LostCount)
		next.LostChunkCount = max(next.LostChunkCount, p.LostChunkCount)
	}
	return next
}

// checkState is a check of the catalog with its files: the progress, the last complete pass, and the metrics.
type checkState struct {
	check *lumen.CatalogCheck
	last  finishedPass
	part  lumen.CatalogPart

	progressPath, lastPassPath, metricsPath string
}

func (cmd *catalogCheckCommand) loadState(c *console, network *lumen.Network) (*checkState, error) {
	// The name differs between checks that cannot resume each other.
	settings := fmt.Appendf(nil, "%x %q %d %t", network.ID, cmd.getFilter(), cmd.MinReplicas, cmd.Repair)
	if cmd.Part != (lumen.CatalogPart{}) {
		settings = fmt.Append(settings, cmd.Part)
	}
	id := blake3.Sum256(settings)
	prefix := filepath.Join(cmd.ProgressDirectory, fmt.Sprintf("%x", id[:8]))
	state := &checkState{
		check: new(lumen.CatalogCheck), part: cmd.Part, progressPath: prefix + ".v2.json", lastPassPath: prefix + ".last.json", metricsPath: cmd.MetricsFile,
	}
	if readJSONFile(state.lastPassPath, &state.last) != nil {
		state.last = finishedPass{} // The next complete pass replaces it.
	}
	if !cmd.Restart {
		switch err := readJSONFile(state.progressPath, state.check); {
		case err == nil:
			c.printNote("Resuming after %d entries.", state.check.EntryCount)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("read the progress in %s: %w (--restart discards it)", state.progressPath, err)
		}
	}
	if err := disk.MkdirAll(disk.OS, cmd.ProgressDirectory); err != nil {
		return nil, err
	}
	return state, state.writeMetrics()
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeJSONFile(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return disk.WriteFileAtomic(disk.OS, path, data)
}

func (s *checkState) getProgress() float64 { return s.check.GetProgress() }

func (s *checkState) saveFiles() error {
	if !s.check.IsComplete {
		return errors.Join(s.writeMetrics(), writeJSONFile(s.progressPath, s.check))
	}
	s.last = s.last.addPass(s.check, time.Now())
	err := errors.Join(s.writeMetrics(), disk.RemoveIfExists(disk.OS, s.progressPath))
	if s.metricsPath == "" {
		return err
	}
	return errors.Join(err, writeJSONFile(s.lastPassPath, s.last))
}

// writeMetrics gives each count the larger of its values in the last complete pass and in the current one. A loss
// thus shows as soon as it is found, and stays until a whole pass has not found it.
func (s *checkState) writeMetrics() error {
	if s.metricsPath == "" {
		return nil
	}
	registry := prometheus.NewRegistry()
	var registerer prometheus.Registerer = registry
	if s.part != (lumen.CatalogPart{}) {
		registerer = prometheus.WrapRegistererWith(prometheus.Labels{"part": s.part.String()}, registry)
	}
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: "lumen_catalog_" + name, Help: help, ConstLabels: labels}).Set(value)
	}
	addCount := func(name, help string, current, last int) { addGauge(name, help, float64(max(current, last)), nil) }
	current, last := s.check, s.last
	addGauge("check_progress_ratio", "Part of the catalog that the current pass has covered.", s.getProgress(), nil)
	addGauge("check_timestamp_seconds", "When these metrics were written.", float64(time.Now().Unix()), nil)
	addGauge("last_pass_timestamp_seconds", "When the last complete pass ended, or 0.", float64(last.FinishedAt), nil)
	addCount("entries", "Entries checked.", current.EntryCount, last.EntryCount)
	addCount("blocked_entries", "Entries that are taken down as a whole.", current.BlockedEntryCount, last.BlockedEntryCount)
	addCount("unavailable_entries", "Entries whose own chunk has no live replica.", current.UnavailableEntryCount, last.UnavailableEntryCount)
	addCount("unchecked_entries", "Entries whose check timed out.", current.UncheckedEntryCount, last.UncheckedEntryCount)
	addCount("incomplete_shards", "Shards whose entries could not be listed.", len(current.IncompleteShards), last.IncompleteShardCount)
	addCount("weakened_parity_entries", "Entries whose parity a takedown has weakened.", current.WeakenedParityCount, last.WeakenedParityCount)
	addCount("files", "Files checked.", current.FileCount, last.FileCount)
	addCount("files_at_risk", "Files with a chunk that has too few live replicas.", current.AtRiskCount, last.AtRiskCount)
	addCount("unreadable_files", "Files that lack more chunks than parity can replace, lost ones included.", current.UnreadableCount, last.UnreadableCount)
	addCount("lost_files", "Files that stay unreadable even if every offline holder returns.", current.LostCount, last.LostCount)
	addCount("lost_chunks", "Chunks of which no replica is left.", current.LostChunkCount, last.LostChunkCount)
	addCount("repaired_chunks", "Chunks that the check has repaired.", current.RepairedCount, last.RepairedCount)
	for liveReplicas, count := range current.ChunkCounts {
		labels := prometheus.Labels{"live_replicas": strconv.Itoa(liveReplicas)}
		addGauge("chunks", "Chunks by live replicas; 5 includes more.", float64(max(count, last.ChunkCounts[liveReplicas])), labels)
	}
	if err := prometheus.WriteToTextfile(s.metricsPath, registry); err != nil {
		return fmt.Errorf("write --metrics-file: %w", err)
	}
	return nil
}
