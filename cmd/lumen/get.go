package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

type getCommand struct {
	Content   contentPath `arg:"" name:"cid" help:"CID or PUBLISHER/NAME, with an optional /PATH."`
	Output    string      `short:"o" type:"path" placeholder:"PATH" help:"File or directory to create, or - for standard output (default: the last name in PATH, or else NAME or the CID)."`
	Overwrite bool        `help:"Replace an existing file, or a whole existing directory."`
	KeepGoing bool        `help:"Leave out the entries of a directory that are unavailable or that the file system cannot hold, and list them."`
	MaxSize   byteSize    `placeholder:"SIZE" help:"Refuse content larger than this, such as 10GB (default: no limit)."`
	fetchFlags
}

type getOutput struct {
	CID     lumen.CID `json:"cid"`
	Path    string    `json:"path,omitempty"`
	Output  string    `json:"output"`
	Size    int64     `json:"size"`
	Seconds float64   `json:"seconds"`

	PathBase64   string `json:"path_base64,omitempty"`
	OutputBase64 string `json:"output_base64,omitempty"`
}

type skippedOutput struct {
	Path       string      `json:"path"`
	PathBase64 string      `json:"path_base64,omitempty"`
	Error      errorReport `json:"error"`
}

// diskDownload is the state of a command that downloads to the disk. The caller closes client.
type diskDownload struct {
	client    *lumen.Client
	progress  *progress
	startTime time.Time
	skipped   []skippedOutput
}

// startDiskDownload resolves content, and starts a progress line that begins with verb.
func (f fetchFlags) startDiskDownload(ctx context.Context, c *console, content *contentPath, verb string) (*diskDownload, error) {
	f.memoryLimit = getMemoryLimit
	f.cacheLimit = lumen.DefaultMemoryLimit / 3
	startTime := time.Now()
	client, err := f.openContent(ctx, c, content)
	if err != nil {
		return nil, err
	}
	return &diskDownload{client: client, progress: c.startProgress(verb), startTime: startTime}, nil
}

func (d *diskDownload) recordSkip(path string, cause error) {
	d.skipped = append(d.skipped, skippedOutput{Path: path, PathBase64: manifest.EncodeNonUTF8Name(path), Error: classifyError(cause)})
}

// stopProgress also lists the skipped entries.
func (d *diskDownload) stopProgress(c *console) {
	d.progress.stop()
	reportSkipped(c, d.skipped)
}

func (cmd *getCommand) Run(ctx context.Context, c *console) error {
	if cmd.Output == "-" {
		return (&catCommand{Content: cmd.Content, MaxSize: cmd.MaxSize, fetchFlags: cmd.fetchFlags}).Run(ctx, c)
	}
	if cmd.Output == "" {
		cmd.Output = path.Base(cmp.Or(cmd.Content.name, cmd.Content.cid.String()) + path.Clean("/"+cmd.Content.path))
	}
	download, err := cmd.startDiskDownload(ctx, c, &cmd.Content, "Fetched")
	if err != nil {
		return err
	}
	defer download.client.Close()

	options := lumen.GetOptions{Path: cmd.Content.path, MaxSize: int64(cmd.MaxSize), Overwrite: cmd.Overwrite, OnProgress: download.progress.update}
	if cmd.KeepGoing {
		options.OnSkip = download.recordSkip
	}
	size, err := download.client.GetPath(ctx, cmd.Content.cid, cmd.Output, options)
	download.stopProgress(c)
	if err != nil {
		isResumable := ctx.Err() != nil || errors.Is(err, lumen.ErrTimeout) || disk.IsFull(err)
		if isResumable && download.progress.doneBytes.Load() > 0 && !errors.Is(err, lumen.ErrIncomplete) {
			c.printNote("Run the same command again to resume.")
		}
		return cmd.addRemedy(err)
	}
	elapsed := time.Since(download.startTime)
	if download.progress.isVisible {
		c.printNote("Fetched %s in %v to %s", formatSize(size), elapsed.Round(time.Millisecond), quoteName(cmd.Output))
	}
	output := getOutput{CID: cmd.Content.cid, Path: cmd.Content.path, Output: filepath.Clean(cmd.Output), Size: size, Seconds: elapsed.Seconds()}
	output.PathBase64, output.OutputBase64 = manifest.EncodeNonUTF8Name(output.Path), manifest.EncodeNonUTF8Name(output.Output)
	return c.printResult(output, "")
}

func reportSkipped(c *console, skipped []skippedOutput) {
	if len(skipped) == 0 {
		return
	}
	slices.SortFunc(skipped, func(a, b skippedOutput) int { return strings.Compare(a.Path, b.Path) })
	c.errorFields = map[string]any{"skipped": skipped}
	for _, entry := range skipped {
		fmt.Fprintf(c.stderr, "Left out %s: %s\n", quoteName(entry.Path), escapeControls(entry.Error.Message))
	}
}

func (cmd *getCommand) addRemedy(err error) error {
	switch {
	case errors.Is(err, lumen.ErrUnsupportedEntry) && !cmd.KeepGoing:
		return fmt.Errorf("%w (--keep-going fetches the other entries, or name an output on another file system)", err)
	case errors.Is(err, lumen.ErrBlocked) && !cmd.KeepGoing:
		return fmt.Errorf("%w (in a directory, --keep-going fetches the other files)", err)
	case !errors.Is(err, fs.ErrExist):
		return err
	case errors.Is(err, lumen.ErrIncomplete):
		return fmt.Errorf("%w (an incomplete copy replaces nothing: name a new output)", err)
	case cmd.Overwrite:
		return err
	}
	if info, statErr := os.Stat(cmd.Output); statErr == nil && info.IsDir() {
		return fmt.Errorf("%w (`lumen sync` updates an earlier copy; otherwise name a new path, since --overwrite would delete the directory's contents)", err)
	}
	return fmt.Errorf("%w (--overwrite replaces it)", err)
}
