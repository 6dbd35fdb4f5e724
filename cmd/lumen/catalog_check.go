package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize/english"
	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen"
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
	c.errorFields = struct {
		Publishers []lumen.PublisherUsage `json:"publishers"`
	}{append([]lumen.PublisherUsage{}, usages...)}
	if listErr != nil && c.isJSON {
		return listErr
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%10s %9s %11s %10s  %s\n", "SIZE", "ENTRIES", "STORED", "QUOTA", "PUBLISHER")
	for _, usage := range usages {
		stored, quota := formatSize(usage.StoredBytes), "-"
		if usage.IsEstimate {
			stored = "~" + stored
		}
		if usage.Quota > 0 {
			quota = formatSize(usage.Quota)
		}
		fmt.Fprintf(&text, "%10s %9d %11s %10s  %s\n", formatSize(usage.Size), usage.EntryCount, stored, quota, describeEntryName(lumen.CatalogEntry{Publisher: usage.Publisher}))
	}
	return cmp.Or(c.printResult(c.errorFields, "%s", &text), listErr)
}

type catalogCheckCommand struct {
	catalogFilterFlags
	Repair            bool              `help:"Repair each entry, as check --repair does."`
	MinReplicas       int               `default:"3" enum:"1,2,3,4,5" placeholder:"COUNT" help:"A file is at risk if a chunk of it has fewer live replicas (default: ${default})."`
	Watch             bool              `help:"Repeat the check until interrupted, and print the result of each pass."`
	Interval          time.Duration     `placeholder:"DURATION" help:"With --watch, the time between the starts of two passes (default: ten times a pass's duration, at most 24h)."`
	Part              lumen.CatalogPart `placeholder:"K/N" help:"Check only the Kth of N parts of the catalog, such as 2/4, so that N machines share the work."`
	MetricsFile       string            `type:"path" placeholder:"FILE" help:"Keep the progress and the results in this file, in Prometheus's text format."`
	ProgressDirectory string            `name:"progress-dir" type:"path" default:"${default_progress_dir}" placeholder:"DIR" help:"Where the progress is kept, from which the same command resumes (default: ${default})."`
	Restart           bool              `help:"Discard the progress of an interrupted check."`
	publisherKeyFlag
	fetchFlags
}

func (cmd *catalogCheckCommand) Run(ctx context.Context, c *console, parsed *kong.Context) error {
	// A configuration file may set the interval for the service, and still serve single checks.
	if !cmd.Watch && isOnCommandLine(parsed, func(flag *kong.Flag) bool { return flag.Name == "interval" }) {
		return newUsageError("--interval needs --watch")
	}
	if cmd.Interval < 0 {
		return newUsageError("--interval is %v, expected a positive duration such as 6h", cmd.Interval)
	}
	client, network, err := cmd.connect(ctx, c, max(cmd.Timeout, 0), 0)
	if err != nil {
		return err
	}
	defer client.Close()
	options := lumen.CatalogCheckOptions{
		Filter: cmd.getFilter(), Part: cmd.Part, MinReplicas: cmd.MinReplicas, Repair: cmd.Repair, TemporaryDirectory: cmd.ProgressDirectory,
	}
	state, err := cmd.loadState(c, network)
	if err == nil && cmd.Repair {
		options.Publisher, err = cmd.loadPublisher()
	}
	if err != nil {
		return err
	}
	startTime, checkpoints := time.Now(), rate.Sometimes{Interval: checkpointInterval}
	options.OnProgress = func() (err error) {
		checkpoints.Do(func() {
			if time.Since(startTime) >= checkpointInterval {
				c.printNote("Entries checked so far: %d.", state.check.EntryCount)
			}
			err = state.saveFiles()
		})
		return err
	}
	if cmd.Watch {
		return cmd.watchCatalog(ctx, c, client, state, options)
	}
	err = client.CheckCatalog(ctx, state.check, options)
	var listingErr error
	if state.check.IsComplete {
		listingErr, err = err, nil
	}
	if err := errors.Join(err, state.saveFiles()); err != nil {
		c.printNote("Run the same command again to resume.")
		return err
	}
	return printCatalogCheck(c, state.check, listingErr)
}

// watchCatalog returns nil after an interruption. The faults that a pass finds are printed, and do not end it.
func (cmd *catalogCheckCommand) watchCatalog(ctx context.Context, c *console, client *lumen.Client, state *checkState, options lumen.CatalogCheckOptions) error {
	logger := c.newLogger("warn")
	err := client.WatchCatalog(ctx, state.check, lumen.CatalogWatchOptions{
		CatalogCheckOptions: options, Interval: cmd.Interval,
		OnPass: func(listingErr error) error {
			if err := state.saveFiles(); err != nil {
				return err
			}
			err := printCatalogCheck(c, state.check, listingErr)
			if errors.Is(err, lumen.ErrLost) || errors.Is(err, errUnderReplicated) || errors.Is(err, lumen.ErrTimeout) {
				c.reportError(err)
				err = nil
			}
			c.errorFields = nil
			return err
		},
		OnRetry: func(err error) { logger.Warn("the check will resume", "error", err) },
	})
	if ctx.Err() != nil {
		return state.saveFiles()
	}
	return err
}

func printCatalogCheck(c *console, check *lumen.CatalogCheck, listingErr error) error {
	c.errorFields = struct {
		lumen.CatalogTotals
		FilesAtRisk      []lumen.FileAtRisk `json:"files_at_risk"`
		IncompleteShards []int              `json:"incomplete_shards,omitempty"`
	}{check.CatalogTotals, append([]lumen.FileAtRisk{}, check.FilesAtRisk...), check.IncompleteShards}
	printCatalogNotes(c, check.CatalogTotals)
	fault := cmp.Or(getCatalogFault(check.CatalogTotals), listingErr)
	if fault != nil && c.isJSON {
		return fault
	}
	var text strings.Builder
	for _, file := range check.FilesAtRisk {
		fmt.Fprintf(&text, "%s: %s in %s\n", describeRisk(file), quoteName(cmp.Or(file.Path, ".")), describeEntry(file.CatalogEntry))
	}
	fmt.Fprintf(&text, "Checked %s with %s, and repaired %s.\n",
		english.Plural(check.EntryCount, "entry", ""), english.Plural(check.FileCount, "file", ""), english.Plural(check.RepairedCount, "chunk", ""))
	for liveReplicas, chunkCount := range check.ChunkCounts {
		if chunkCount > 0 {
			fmt.Fprintf(&text, "%s with %s\n", english.Plural(chunkCount, "chunk", ""), describeReplicaClass(liveReplicas))
		}
	}
	return cmp.Or(c.printResult(c.errorFields, "%s", &text), fault)
}

func describeReplicaClass(liveReplicas int) string {
	if liveReplicas == lumen.ReplicaCount {
		return fmt.Sprintf("at least %d live replicas", liveReplicas)
	}
	return english.Plural(liveReplicas, "live replica", "")
}

func printCatalogNotes(c *console, totals lumen.CatalogTotals) {
	parity := lumen.CheckResult{AddedParitySize: totals.AddedParitySize, HasWeakenedParity: totals.WeakenedParityCount > 0}
	if totals.ParityErrorCount > 0 {
		parity.ParityErr = fmt.Errorf("%d entries, first %s", totals.ParityErrorCount, totals.ParityError)
	}
	printParityNotes(c, parity)
	if totals.UnavailableEntryCount > 0 {
		c.printNote("The chunks that back up %d catalog entries have no live replica. --repair with a publisher key saves them again.", totals.UnavailableEntryCount)
	}
}

func describeRisk(file lumen.FileAtRisk) string {
	switch {
	case file.IsLost:
		return "lost"
	case file.IsUnreadable:
		return "unreadable"
	}
	return fmt.Sprintf("%d live replicas", file.LiveReplicas)
}

// getCatalogFault returns the error of the worst finding, or nil.
func getCatalogFault(totals lumen.CatalogTotals) error {
	switch {
	case totals.AtRiskCount > 0:
		return fmt.Errorf("%w: %d files are at risk, %d of them unreadable while holders are unreachable and %d lost permanently",
			classifyFaults(totals.LostCount, totals.UnreadableCount), totals.AtRiskCount, totals.UnreadableCount-totals.LostCount, totals.LostCount)
	case totals.UncheckedEntryCount > 0:
		return fmt.Errorf("%w: the checks of %d entries did not finish", lumen.ErrTimeout, totals.UncheckedEntryCount)
	}
	return nil
}
