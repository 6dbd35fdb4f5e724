package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/manifest"
)

type checkCommand struct {
	Content contentPath `arg:"" name:"cid" help:"CID or PUBLISHER/NAME, with an optional /PATH."`
	Repair  bool        `help:"Have the holders copy each chunk that has fewer than 5 live replicas, or has them on too few hosts. Restore lost chunks from parity. With a publisher key, add parity where it is missing."`
	publisherKeyFlag
	fetchFlags
}

type healthOutput struct {
	Key          string         `json:"key"`
	LiveReplicas int            `json:"live_replicas"`
	Holders      []lumen.Holder `json:"holders"`
	Concentrated bool           `json:"concentrated"`
	Repaired     bool           `json:"repaired"`
	Restored     bool           `json:"restored,omitempty"`
	Lost         bool           `json:"lost,omitempty"`
	Error        string         `json:"error,omitempty"`
}

type checkSummary struct {
	lumen.CheckResult
	ParityError string `json:"parity_error,omitempty"`
}

type fileHealthOutput struct {
	Path         string   `json:"path"`
	PathBase64   string   `json:"path_base64,omitempty"`
	Margin       int      `json:"margin"`
	LostChunks   []string `json:"lost_chunks,omitempty"`
	UnnamedCount int      `json:"unnamed_count,omitempty"`
	Lost         bool     `json:"lost,omitempty"`
	Blocked      bool     `json:"blocked,omitempty"`
}

// checkPrinter prints every chunk and then every file as JSON, and otherwise those with a fault.
type checkPrinter struct {
	console  *console
	cid      lumen.CID
	list     *jsonList // nil without --json.
	hasFiles bool
	err      error
}

func (p *checkPrinter) printChunk(health lumen.ChunkHealth) {
	if p.list != nil {
		p.err = cmp.Or(p.err, p.list.add(newHealthOutput(health)))
		return
	}
	p.printFault("", health)
}

func (p *checkPrinter) printFault(prefix string, health lumen.ChunkHealth) {
	isNotable := health.IsShort() || health.IsConcentrated || health.IsRepaired
	if isNotable && p.list == nil {
		p.err = cmp.Or(p.err, p.console.printResult(nil, "%s%s\n", prefix, describeHealth(health)))
	}
}

func (p *checkPrinter) printFile(health lumen.FileHealth) {
	output := fileHealthOutput{Path: health.Path, PathBase64: manifest.EncodeNonUTF8Name(health.Path), Margin: health.Margin, UnnamedCount: health.UnnamedCount, Lost: health.IsLost, Blocked: health.IsBlocked}
	for _, key := range health.LostChunks {
		output.LostChunks = append(output.LostChunks, key.String())
	}
	switch {
	case p.list != nil:
		if !p.hasFiles {
			p.list.startNext("files")
			p.hasFiles = true
		}
		p.err = cmp.Or(p.err, p.list.add(output))
	case len(health.LostChunks) > 0:
		name := quoteName(cmp.Or(health.Path, p.cid.String()))
		if health.UnnamedCount > 0 {
			name += fmt.Sprintf(" and the next %d entries, whose names are lost", health.UnnamedCount)
		}
		p.err = cmp.Or(p.err, p.console.printResult(nil, "%s: %d of its chunks have no live replica; %s\n", name, len(health.LostChunks), describeFile(health)))
	}
}

func describeFile(health lumen.FileHealth) string {
	switch {
	case health.IsLost:
		return "unreadable, and lost permanently"
	case health.IsBlocked:
		return "taken down"
	case health.Margin < 0:
		return "unreadable while holders are unreachable"
	}
	return describeMargin(health.Margin)
}

func describeMargin(margin int) string {
	switch {
	case margin < 0:
		return "unreadable"
	case margin == 0:
		return "margin 0 (readable, but parity can replace no further chunk)"
	}
	return fmt.Sprintf("margin %d (parity can replace that many further chunks)", margin)
}

func (cmd *checkCommand) Run(ctx context.Context, c *console) error {
	client, err := cmd.openContent(ctx, c, &cmd.Content)
	if err != nil {
		return err
	}
	defer client.Close()
	printer := &checkPrinter{console: c, cid: cmd.Content.cid}
	options := lumen.CheckOptions{
		Path: cmd.Content.path, Repair: cmd.Repair, OnChunk: printer.printChunk, OnFile: printer.printFile,
		OnParityChunk: func(health lumen.ChunkHealth) { printer.printFault("parity ", health) },
	}
	if cmd.Repair {
		options.Publisher, err = cmd.loadPublisher()
	}
	if err == nil && c.isJSON {
		printer.list, err = c.startList(map[string]any{"cid": cmd.Content.cid}, "chunks")
	}
	if err != nil {
		return err
	}
	result, err := client.Check(ctx, cmd.Content.cid, options)
	if err := cmp.Or(err, printer.err); err != nil {
		return err
	}
	printParityNotes(c, result)
	summary := checkSummary{CheckResult: result}
	if result.ParityErr != nil {
		summary.ParityError = result.ParityErr.Error()
	}
	if result.ShortCount+result.ConcentratedCount == 0 {
		return c.printResult(summary, "All %d chunks have at least %d live replicas.\n", result.ChunkCount, result.MinLiveReplicas)
	}
	c.errorFields = summary
	return fmt.Errorf("%w: %s", classifyFaults(result.LostFileCount, result.UnreadableFileCount-result.BlockedFileCount), cmd.describeFaults(result))
}

// classifyFaults returns the error of a check that has found faults.
func classifyFaults(lostFileCount, unreadableFileCount int) error {
	switch {
	case lostFileCount > 0:
		return lumen.ErrLost
	case unreadableFileCount > 0:
		return errOutage
	}
	return errUnderReplicated
}

func printParityNotes(c *console, result lumen.CheckResult) {
	if result.AddedParitySize > 0 {
		c.printNote("Saved %s of parity.", formatSize(result.AddedParitySize))
	}
	if result.ParityErr != nil {
		c.printNote("Some parity could not be added: %v", result.ParityErr)
	}
	if result.HasWeakenedParity {
		c.printNote("A takedown has weakened the parity. --repair with a publisher key replaces it.")
	}
	if result.FileCount > 0 && result.ParityChunkCount == 0 && result.MinMargin == 0 {
		c.printNote("The content has no parity, so each chunk depends on its own replicas.")
	} else if result.FileCount > 0 && (result.UnverifiedCount == 0 || result.MinMargin < 0) {
		c.printNote("Weakest of %d files: %s.", result.FileCount, describeMargin(result.MinMargin))
	}
}

func (cmd *checkCommand) describeFaults(result lumen.CheckResult) string {
	var faults []string
	if result.ShortCount > 0 {
		faults = append(faults, fmt.Sprintf("%d of %d chunks have fewer than %d live replicas, and %d have none",
			result.ShortCount, result.ChunkCount, lumen.ReplicaCount, result.UnavailableCount))
	}
	if result.UnverifiedCount > 0 {
		faults = append(faults, fmt.Sprintf("%d of those have unverified replicas on an earlier release, so it is unknown whether their files are readable", result.UnverifiedCount))
	}
	if result.ConcentratedCount > 0 {
		faults = append(faults, fmt.Sprintf("%d of %d chunks have their replicas on too few hosts or subnets", result.ConcentratedCount, result.ChunkCount))
	}
	if result.LostFileCount > 0 {
		faults = append(faults, fmt.Sprintf("%d of %d files are unreadable, and have to be uploaded again", result.LostFileCount, result.FileCount))
	}
	if offlineCount := result.UnreadableFileCount - result.LostFileCount - result.BlockedFileCount; offlineCount > 0 {
		faults = append(faults, fmt.Sprintf("%d of %d files are unreadable while holders are unreachable", offlineCount, result.FileCount))
	}
	isRepairable := result.UnreadableFileCount == 0 || result.ShortCount+result.ConcentratedCount > result.UnavailableCount
	if !cmd.Repair && isRepairable {
		faults = append(faults, "--repair makes further copies")
	}
	return strings.Join(faults, "; ")
}

func newHealthOutput(health lumen.ChunkHealth) healthOutput {
	output := healthOutput{
		Key: health.Key.String(), LiveReplicas: health.LiveReplicas, Holders: append([]lumen.Holder{}, health.Holders...),
		Concentrated: health.IsConcentrated, Repaired: health.IsRepaired, Restored: health.IsRestored, Lost: health.IsLost,
	}
	if health.Err != nil {
		output.Error = health.Err.Error()
	}
	return output
}

func describeHealth(health lumen.ChunkHealth) string {
	parts := []string{fmt.Sprintf("%s: %d live replicas", health.Key, health.LiveReplicas)}
	if health.IsRepaired {
		return parts[0] + " after repair"
	}
	if health.IsLost {
		parts[0] += ", and no holder is offline"
	}
	if health.IsConcentrated {
		parts[0] += " on too few hosts or subnets"
	}
	for _, holder := range health.Holders {
		if holder.Status != "verified" {
			parts = append(parts, fmt.Sprintf("%.16s is %s", holder.NodeID, holder.Status))
		}
	}
	if health.Err != nil {
		parts = append(parts, health.Err.Error())
	}
	return strings.Join(parts, "; ")
}
