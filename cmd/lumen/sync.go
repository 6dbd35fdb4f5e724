package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/manifest"
)

type syncCommand struct {
	Content        contentPath `arg:"" name:"cid" help:"PUBLISHER/NAME or CID of a directory, with an optional /PATH."`
	Directory      string      `arg:"" type:"path" help:"Directory to create or update."`
	Include        patternFlag `placeholder:"GLOB" help:"Mirror only the entries that match, such as '*.pdf' or /1921/. Repeatable."`
	Delete         bool        `help:"Delete the selected local entries that the edition lacks."`
	KeepGoing      bool        `help:"Continue after an unavailable file. Nothing is then deleted."`
	IndexDirectory string      `name:"sync-index-dir" type:"path" default:"${default_sync_index_dir}" placeholder:"DIR" help:"Where verified files are remembered, so that they are not read again (default: ${default})."`
	fetchFlags
}

type syncOutput struct {
	CID    lumen.CID `json:"cid"`
	Path   string    `json:"path,omitempty"`
	Output string    `json:"output"`
	lumen.SyncResult
	Seconds float64 `json:"seconds"`

	PathBase64   string `json:"path_base64,omitempty"`
	OutputBase64 string `json:"output_base64,omitempty"`
}

func (cmd *syncCommand) Run(ctx context.Context, c *console) error {
	download, err := cmd.startDiskDownload(ctx, c, &cmd.Content, "Synced")
	if err != nil {
		return err
	}
	defer download.client.Close()

	result, err := download.client.Sync(ctx, cmd.Content.cid, cmd.Directory, lumen.SyncOptions{
		Path: cmd.Content.path, Include: cmd.Include, Delete: cmd.Delete, KeepGoing: cmd.KeepGoing, IndexDirectory: cmd.IndexDirectory,
		OnProgress: download.progress.update, OnSkip: download.recordSkip,
	})
	download.stopProgress(c)
	if result.IndexError != "" {
		c.printNote("The next sync reads the files again, because the index was not saved: %s", escapeControls(result.IndexError))
	}
	summary := fmt.Sprintf("%d written (%s), %d unchanged, %d deleted", result.WrittenCount, formatSize(result.WrittenSize), result.UnchangedCount, result.DeletedCount)
	if err != nil {
		if result != (lumen.SyncResult{}) {
			c.printNote("%s", summary)
		}
		return cmd.addRemedy(err)
	}
	if len(cmd.Include) > 0 && result.WrittenCount+result.UnchangedCount == 0 {
		c.printNote("No file matches --include.")
	}
	output := syncOutput{
		CID: cmd.Content.cid, Path: cmd.Content.path, Output: cmd.Directory, SyncResult: result, Seconds: time.Since(download.startTime).Seconds(),
		PathBase64: manifest.EncodeNonUTF8Name(cmd.Content.path), OutputBase64: manifest.EncodeNonUTF8Name(cmd.Directory),
	}
	return c.printResult(output, "%s\n", summary)
}

func (cmd *syncCommand) addRemedy(err error) error {
	switch {
	case errors.Is(err, lumen.ErrConflict) && !cmd.Delete:
		return fmt.Errorf("%w (--delete replaces an entry of another type)", err)
	case errors.Is(err, lumen.ErrTimeout) && !cmd.KeepGoing:
		return fmt.Errorf("%w (the same command resumes, and --keep-going fetches the other files)", err)
	}
	return err
}
