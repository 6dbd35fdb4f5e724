package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/source"
)

// uploadGCPercent halves the time of a tree's scan, which allocates much and keeps little. The memory
// limit still bounds the heap.
const uploadGCPercent = 800

// parityMemory is what a parity.Builder takes outside the client's limit. Without room for it, the collector
// runs 8 times a second, and each time empties the pool of chunk buffers.
const parityMemory = 52 << 20

type putCommand struct {
	Path   string       `arg:"" optional:"" type:"path" help:"File or directory to store, or - for standard input. Only --onto can do without."`
	Onto   ontoFlag     `xor:"name" placeholder:"PUBLISHER/NAME[/DIRECTORY]" help:"Publish the name's latest edition with this file, or this directory's entries, added to DIRECTORY. For standard input, name the file."`
	Remove removeFlag   `placeholder:"PATH" help:"With --onto, remove this file or directory, which is relative to DIRECTORY unless it starts with a slash. Repeatable."`
	Name   entryName    `xor:"name" placeholder:"NAME" help:"Publish it as the latest edition of PUBLISHER/NAME."`
	Meta   metadataFlag `placeholder:"KEY=VALUE" help:"Describe it in the catalog, with a key such as title, creator, date or license. Repeatable."`
	clientFlags
	publisherKeyFlag
	receiptDirectoryFlag
	// A comma is common in a file name, so it does not separate patterns.
	Exclude        patternFlag `sep:"\n" placeholder:"PATTERN" help:"Leave out the entries that match, as a line of a .lumenignore file does. Repeatable."`
	Include        patternFlag `sep:"\n" placeholder:"PATTERN" help:"Publish the entries that match, although they look like secrets or are links that leave the tree. Repeatable."`
	AllowOwnerOnly bool        `help:"Do not take a mode such as 0600 for the sign of a secret."`
	NoIgnoreFiles  bool        `help:"Publish .lumenignore files as ordinary files, and apply none of them."`
	Parity         bool        `negatable:"" default:"true" help:"Add parity, with which readers do without lost chunks (default: true)."`
	DryRun         bool        `short:"n" help:"Print the entries, the size and the CID, and send nothing."`
	// Every upload resumes, because holders sign again for the chunks that they have.
	Resume bool `negatable:"" default:"true" hidden:""`
}

type putSummary struct {
	lumen.PutResult
	ReceiptError string `json:"receipt_error,omitempty"`
	ParityError  string `json:"parity_error,omitempty"`
	CatalogError string `json:"catalog_error,omitempty"`
	IsDryRun     bool   `json:"dry_run,omitempty"`
	// DroppedEdition is the previous edition, if the upload lacks most of its paths.
	DroppedEdition uint64 `json:"dropped_edition,omitempty"`
}

type chunkOutput struct {
	Key      string          `json:"key"`
	Size     int             `json:"size"`
	Receipts []receiptOutput `json:"receipts"`
}

type receiptOutput struct {
	NodeID    string `json:"node_id"`
	Signature string `json:"signature"`
}

func (cmd *putCommand) Run(ctx context.Context, c *console) error {
	if err := cmd.checkArguments(); err != nil {
		return err
	}
	exclusions, excludeErr := expandPatterns(ctx, source.AddTrimmedExclusions(cmd.Exclude), cmd.convertExcludedPath)
	if err := source.CheckConvertedExclusions(cmd.Path, cmd.Exclude, exclusions); err != nil {
		return newUsageError("--exclude: %w", err)
	}
	inclusions, includeErr := expandPatterns(ctx, source.AddTrimmedNegations(cmd.Include), cmd.convertIncludedPath)
	options := lumen.PutOptions{
		Name: string(cmd.Name), Metadata: cmd.Meta, ReceiptDirectory: cmd.ReceiptDirectory, StateDirectories: []string{cmd.PeerDirectory}, AllowOwnerOnly: cmd.AllowOwnerOnly,
		Exclude: exclusions, Include: inclusions, OmitParity: !cmd.Parity, DisableIgnoreFiles: cmd.NoIgnoreFiles,
		Onto: string(cmd.Onto), Remove: cmd.Remove, DryRun: cmd.DryRun,
	}
	run := cmd.upload
	if cmd.DryRun {
		run = cmd.preview
	}
	err := cmp.Or(excludeErr, includeErr)
	if err == nil {
		err = run(ctx, c, options)
	}
	_, isScanError := errors.AsType[*lumen.ScanError](err)
	switch {
	case errors.Is(err, path.ErrBadPattern), errors.Is(err, lumen.ErrInvalidUpdate):
		return newUsageError("%w", err)
	case errors.Is(err, lumen.ErrPathConflict):
		return fmt.Errorf("%w\n(--onto names the directory that receives the entries; --remove PATH removes the collection's entry first; --include PATTERN keeps two spellings)", err)
	case errors.Is(err, source.ErrAmbiguousPattern):
		return newUsageError("--exclude: %w\n(rewrite the pattern relative to the tree, and move it to the tree's .lumenignore; add that entry's path to exclude it too; check with --dry-run)", err)
	case errors.Is(err, lumen.ErrPrivateKey):
		return fmt.Errorf("%w\n(move the key out of the content to upload, or leave it out with --exclude PATTERN)", err)
	case errors.Is(err, lumen.ErrLikelySecret) || errors.Is(err, lumen.ErrExternalLink):
		return fmt.Errorf("%w\n(--exclude PATTERN or a line in .lumenignore leaves an entry out; --include PATTERN publishes it; --allow-owner-only ignores modes)", err)
	case isScanError:
		return fmt.Errorf("%w\n(in a directory, --exclude PATTERN or a line in .lumenignore leaves an entry out)", err)
	}
	return err
}

// expandPatterns lets a pattern also be a path from the working directory, as a shell completes it.
func expandPatterns(ctx context.Context, patterns []string, convertPath func(context.Context, string) ([]string, error)) ([]string, error) {
	var expanded []string
	for _, pattern := range patterns {
		converted, err := convertPath(ctx, pattern)
		if err != nil {
			return nil, err
		}
		expanded = append(append(expanded, pattern), converted...)
	}
	return expanded, nil
}

// listLocalPaths returns the paths that patterns can stand for.
func listLocalPaths(patterns ...string) (localPaths []string) {
	for _, pattern := range patterns {
		if strings.TrimSpace(pattern) != "" { // As a path, a blank line would be trimmed to the working directory.
			localPaths = append(localPaths, expandHome(pattern))
		}
		// expandHome reads the user database, whereas a shell reads HOME, which can differ.
		if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(pattern, "~/") {
			localPaths = append(localPaths, home+pattern[1:])
		}
	}
	slices.Sort(localPaths)
	return slices.Compact(localPaths)
}

func (cmd *putCommand) convertExcludedPath(ctx context.Context, pattern string) ([]string, error) {
	return cmd.convertPathGlob(ctx, pattern, false)
}

// convertPathGlob returns the patterns for what pattern matches as a path.
func (cmd *putCommand) convertPathGlob(ctx context.Context, pattern string, isNegatedInclusion bool) (patterns []string, err error) {
	alternatives, err := source.ExpandBraces(pattern)
	if err != nil {
		return nil, err
	}
	for _, localPath := range listLocalPaths(append(alternatives, pattern)...) { // The braces can also be part of a name.
		converted, err := source.ConvertPathGlobToPatterns(ctx, cmd.Path, localPath, isNegatedInclusion)
		if err != nil {
			return nil, err
		}
		patterns = append(patterns, converted...)
	}
	return patterns, nil
}

// convertIncludedPath also converts a negated path. For --exclude, that second reading could publish more entries.
func (cmd *putCommand) convertIncludedPath(ctx context.Context, pattern string) (patterns []string, err error) {
	pattern, isNegated := strings.CutPrefix(pattern, "!")
	if !isNegated { // Matching globs against the tree's path would make "*/.env" publish "/.env".
		for _, localPath := range listLocalPaths(pattern) {
			patterns = append(patterns, source.ConvertPathToPatterns(cmd.Path, localPath)...)
		}
		return patterns, nil
	}
	patterns, err = cmd.convertPathGlob(ctx, pattern, true)
	for index := range patterns {
		patterns[index] = "!" + patterns[index]
	}
	return patterns, err
}

func (cmd *putCommand) upload(ctx context.Context, c *console, options lumen.PutOptions) error {
	cmd.memoryLimit = streamMemoryLimit
	client, _, err := cmd.connect(ctx, c, 0, minPeersForLocalUpload)
	if err != nil {
		return err
	}
	defer client.Close()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(streamMemoryLimit + runtimeMemory + parityMemory)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(uploadGCPercent)
	}
	options.Publisher, err = cmd.loadPublisher()
	if err != nil {
		return err
	}
	chunks := &deferredList[lumen.SavedChunk, chunkOutput]{console: c, name: "chunks", convert: newChunkOutput}
	if c.isJSON {
		options.OnChunk = chunks.add
	}
	progress := c.startProgress("Saved")
	options.OnProgress = progress.doneBytes.Store
	options.OnScan = progress.totalBytes.Store
	var dropped lumen.CatalogEntry
	options.OnDrop = func(previous lumen.CatalogEntry) { dropped = previous }
	result, err := cmd.putInput(ctx, client, options)
	progress.stop()
	if refusal, isRefused := errors.AsType[*lumen.RefusedError](err); isRefused && refusal.Cause == lumen.CauseUnauthorized && options.Publisher == nil {
		return fmt.Errorf("%w (name its file with --publisher-key, or save it as %s)", err, cmd.PublisherKey)
	}
	if err != nil {
		return err
	}
	if result.ExcludedCount > 0 {
		c.printNote("Excluded entries: %d.", result.ExcludedCount)
	}
	output := putSummary{PutResult: result, DroppedEdition: dropped.Edition}
	if result.ReceiptErr != nil {
		output.ReceiptError = result.ReceiptErr.Error()
		c.printNote("The upload is saved, but its receipts are not kept: %v (repeat the command with another --receipt-dir to get them).", result.ReceiptErr)
	}
	if result.ParityErr != nil {
		output.ParityError = result.ParityErr.Error()
		c.printNote("The upload is saved, but not all of its parity: %v (`lumen check --repair` adds it later).", result.ParityErr)
	}
	if result.CatalogErr != nil {
		output.CatalogError = result.CatalogErr.Error()
		c.printNote("The upload is saved, but not in the catalog: %v (`lumen catalog add` records it later).", result.CatalogErr)
	}
	if result.Update != nil {
		reportUpdate(c, result)
	} else if result.Name != "" {
		c.printNote("Published edition %d of %s/%s.", result.Edition, result.Publisher, result.Name)
	}
	if dropped.Edition > 0 {
		c.printNote("It lacks most files of edition %d, because --name replaces the whole collection. To add to that instead, run "+
			"`lumen catalog add %s --name NAME`, and then `lumen put PATH --onto PUBLISHER/NAME`.", dropped.Edition, dropped.CID)
	}
	if c.isJSON {
		return chunks.finish(output)
	}
	return c.printResult(nil, "%s\n", result.CID)
}

func (cmd *putCommand) putInput(ctx context.Context, client *lumen.Client, options lumen.PutOptions) (lumen.PutResult, error) {
	if cmd.Path == "-" {
		return client.Put(ctx, os.Stdin, options)
	}
	return client.PutPath(ctx, cmd.Path, options)
}

// preview needs no publisher key, and a network only for --onto.
func (cmd *putCommand) preview(ctx context.Context, c *console, options lumen.PutOptions) (err error) {
	entries := &deferredList[lumen.Entry, entryOutput]{console: c, name: "entries", convert: newEntryOutput}
	text := bufio.NewWriter(c.stdout)
	options.OnEntry = func(entry lumen.Entry) { fmt.Fprintln(text, newEntryOutput(entry)) }
	if c.isJSON {
		options.OnEntry = entries.add
	}
	var result lumen.PutResult
	switch {
	case cmd.Onto != "":
		result, err = cmd.previewUpdate(ctx, c, options)
	case cmd.Path == "-":
		result, err = lumen.Preview(ctx, os.Stdin)
	default:
		result, err = lumen.PreviewPath(ctx, cmd.Path, options)
	}
	switch {
	case err != nil:
		return err
	case c.isJSON:
		return entries.finish(putSummary{PutResult: result, IsDryRun: true})
	}
	if result.Update != nil {
		fmt.Fprintf(text, "Entries %s.\n", describeChanges(result.Update))
	}
	fmt.Fprintf(text, "Would publish %d bytes (%s). Excluded entries: %d. Nothing was sent.\n%s\n", result.Size, formatSize(result.Size), result.ExcludedCount, result.CID)
	return text.Flush()
}

func newChunkOutput(chunk lumen.SavedChunk) chunkOutput {
	output := chunkOutput{Key: chunk.Key.String(), Size: chunk.Size}
	for _, receipt := range chunk.Receipts {
		output.Receipts = append(output.Receipts, receiptOutput{
			NodeID: receipt.Signer.ID().String(), Signature: hex.EncodeToString(receipt.Signature[:]),
		})
	}
	return output
}
