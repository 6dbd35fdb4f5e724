package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/disk"
)

const checkpointInterval = 5 * time.Second

type catalogUsageCommand struct {
	catalogFilterFlags
	fetchFlags
}

func (cmd *catalogUsageCommand) Run(ctx context.Context, c *console) error {
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	usages, listErr := client.SumCatalog(ctx, cmd.getFilter())
	missing, listErr := reportMissingEntries(c, listErr)
	c.errorFields = struct {
		Publishers []lumen.PublisherUsage `json:"publishers"`
		missingEntries
	}{append([]lumen.PublisherUsage{}, usages...), missing}
	if listErr != nil && c.isJSON {
		return listErr
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%10s %9s  %s\n", "SIZE", "ENTRIES", "PUBLISHER")
	for _, usage := range usages {
		fmt.Fprintf(&text, "%10s %9d  %s\n", formatSize(usage.Size), usage.EntryCount, describeEntryName(lumen.CatalogEntry{Publisher: usage.Publisher}))
	}
	return cmp.Or(c.printResult(c.errorFields, "%s", &text), listErr)
}

type catalogCheckCommand struct {
	catalogFilterFlags
	Repair            bool   `help:"Repair each entry, as check --repair does."`
	MinReplicas       int    `default:"3" enum:"1,2,3,4,5" placeholder:"COUNT" help:"A file is at risk if a chunk of it has fewer live replicas (default: ${default})."`
	MetricsFile       string `type:"path" placeholder:"FILE" help:"Keep the progress and the results in this file, in Prometheus's text format."`
	ProgressDirectory string `name:"progress-dir" type:"path" default:"${default_progress_dir}" placeholder:"DIR" help:"Where the progress is kept, from which the same command resumes (default: ${default})."`
	Restart           bool   `help:"Discard the progress of an interrupted check."`
	publisherKeyFlag
	fetchFlags
}

func (cmd *catalogCheckCommand) Run(ctx context.Context, c *console) error {
	client, network, err := cmd.connect(ctx, c, max(cmd.Timeout, 0), 0)
	if err != nil {
		return err
	}
	defer client.Close()
	options := lumen.CatalogCheckOptions{Filter: cmd.getFilter(), MinReplicas: cmd.MinReplicas, Repair: cmd.Repair}
	statePath := cmd.getStatePath(network)
	check, err := cmd.loadProgress(c, statePath)
	if err == nil && cmd.Repair {
		options.Publisher, err = cmd.loadPublisher()
	}
	if err != nil {
		return err
	}
	checkpoints := rate.Sometimes{Interval: checkpointInterval}
	options.OnProgress = func() (err error) {
		checkpoints.Do(func() {
			c.printNote("Entries checked: %d (%.1f%% of the key space).", check.EntryCount, 100*getCheckedFraction(check))
			err = cmd.saveProgress(statePath, check)
		})
		return err
	}
	err = client.CheckCatalog(ctx, check, options)
	var listingErr error
	if errors.Is(err, lumen.ErrCatalogIncomplete) {
		listingErr = err
		err = nil
	}
	if err := errors.Join(err, cmd.saveProgress(statePath, check)); err != nil {
		c.printNote("Run the same command again to resume.")
		return err
	}
	return printCatalogCheck(c, check, listingErr)
}

// getStatePath differs between checks that cannot resume each other.
func (cmd *catalogCheckCommand) getStatePath(network *lumen.Network) string {
	id := blake3.Sum256(fmt.Appendf(nil, "%x %q %d %t", network.ID, cmd.getFilter(), cmd.MinReplicas, cmd.Repair))
	return filepath.Join(cmd.ProgressDirectory, fmt.Sprintf("%x.v1.json", id[:8]))
}

func (cmd *catalogCheckCommand) loadProgress(c *console, statePath string) (*lumen.CatalogCheck, error) {
	check := &lumen.CatalogCheck{FilesAtRisk: []lumen.FileAtRisk{}}
	data, err := os.ReadFile(statePath)
	if cmd.Restart || errors.Is(err, fs.ErrNotExist) {
		return check, disk.MkdirAll(disk.OS, filepath.Dir(statePath))
	}
	if err == nil {
		err = json.Unmarshal(data, check)
	}
	if err != nil {
		return nil, fmt.Errorf("read the progress in %s: %w (--restart discards it)", statePath, err)
	}
	c.printNote("Resuming after %d entries.", check.EntryCount)
	return check, nil
}

func (cmd *catalogCheckCommand) saveProgress(statePath string, check *lumen.CatalogCheck) error {
	if cmd.MetricsFile != "" {
		if err := prometheus.WriteToTextfile(cmd.MetricsFile, buildCheckMetrics(check)); err != nil {
			return fmt.Errorf("write --metrics-file: %w", err)
		}
	}
	if check.IsComplete {
		return disk.RemoveIfExists(disk.OS, statePath)
	}
	data, err := json.Marshal(check)
	if err != nil {
		return err
	}
	return disk.WriteFileAtomic(disk.OS, statePath, data)
}

func getCheckedFraction(check *lumen.CatalogCheck) float64 {
	return float64(check.Position) / math.MaxUint64
}

func buildCheckMetrics(check *lumen.CatalogCheck) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "lumen_catalog_" + name, Help: help, ConstLabels: labels}).Set(value)
	}
	addGauge("check_progress_ratio", "Part of the catalog that the check has covered.", getCheckedFraction(check), nil)
	addGauge("check_timestamp_seconds", "When these metrics were written.", float64(time.Now().Unix()), nil)
	addGauge("entries", "Entries checked.", float64(check.EntryCount), nil)
	addGauge("blocked_entries", "Entries that are taken down as a whole.", float64(check.BlockedEntryCount), nil)
	addGauge("unavailable_entries", "Entries that no holder delivered.", float64(check.UnavailableEntryCount), nil)
	addGauge("files", "Files checked.", float64(check.FileCount), nil)
	addGauge("files_at_risk", "Files with a chunk that has too few live replicas.", float64(check.AtRiskCount), nil)
	addGauge("unreadable_files", "Files that have lost more chunks than parity can replace.", float64(check.UnreadableCount), nil)
	addGauge("repaired_chunks", "Chunks that the check has repaired.", float64(check.RepairedCount), nil)
	for liveReplicas, count := range check.ChunkCounts {
		addGauge("chunks", "Chunks by live replicas; 5 includes more.", float64(count), prometheus.Labels{"live_replicas": strconv.Itoa(liveReplicas)})
	}
	return registry
}

func printCatalogCheck(c *console, check *lumen.CatalogCheck, listingErr error) error {
	c.errorFields = struct {
		lumen.CatalogTotals
		FilesAtRisk            []lumen.FileAtRisk `json:"files_at_risk"`
		UnresponsiveVoterCount int                `json:"unresponsive_voter_count,omitempty"`
		OfflineTableCount      int                `json:"offline_table_count,omitempty"`
	}{check.CatalogTotals, check.FilesAtRisk, check.UnresponsiveVoterCount, check.OfflineTableCount}
	parity := lumen.CheckResult{AddedParitySize: check.AddedParitySize}
	if check.ParityErrorCount > 0 {
		parity.ParityErr = fmt.Errorf("%d entries, first %s", check.ParityErrorCount, check.ParityError)
	}
	printParityNotes(c, parity)
	fault := listingErr
	if check.AtRiskCount+check.UnavailableEntryCount > 0 {
		fault = fmt.Errorf("%w: %d files are at risk, %d of them unreadable, and %d catalog entries are unavailable",
			errUnderReplicated, check.AtRiskCount, check.UnreadableCount, check.UnavailableEntryCount)
	}
	if fault != nil && c.isJSON {
		return fault
	}
	var text strings.Builder
	for _, file := range check.FilesAtRisk {
		state := fmt.Sprintf("%d live replicas", file.LiveReplicas)
		if file.IsUnreadable {
			state = "unreadable"
		}
		fmt.Fprintf(&text, "%s: %s in %s\n", state, quoteName(cmp.Or(file.Path, ".")), describeEntry(file.CatalogEntry))
	}
	fmt.Fprintf(&text, "Checked %d entries with %d files, and repaired %d chunks. Chunks with 0 to 5 live replicas: %v\n",
		check.EntryCount, check.FileCount, check.RepairedCount, check.ChunkCounts)
	return cmp.Or(c.printResult(c.errorFields, "%s", &text), fault)
}
