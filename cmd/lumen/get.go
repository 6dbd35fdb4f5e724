package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lumen-archive/lumen"
)

type getCommand struct {
	Content   contentPath `arg:"" name:"cid" help:"CID, or CID/PATH."`
	Output    string      `short:"o" type:"path" placeholder:"PATH" help:"File or directory to create, or - for standard output (default: the last name in PATH, or the CID)."`
	Overwrite bool        `help:"Replace an existing file, or a whole existing directory."`
	MaxSize   byteSize    `placeholder:"SIZE" help:"Refuse content larger than this, such as 10GB (default: no limit)."`
	fetchFlags
}

type getOutput struct {
	CID     lumen.CID `json:"cid"`
	Path    string    `json:"path,omitempty"`
	Output  string    `json:"output"`
	Size    int64     `json:"size"`
	Seconds float64   `json:"seconds"`
}

func (cmd *getCommand) Run(ctx context.Context, c *console) error {
	if cmd.Output == "-" {
		return (&catCommand{Content: cmd.Content, MaxSize: cmd.MaxSize, fetchFlags: cmd.fetchFlags}).Run(ctx, c)
	}
	if cmd.Output == "" {
		cmd.Output = path.Base(cmd.Content.cid.String() + path.Clean("/"+cmd.Content.path))
	}
	start := time.Now()
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()

	progress := c.startProgress("Fetched")
	size, err := client.GetPath(ctx, cmd.Content.cid, cmd.Output, lumen.GetOptions{
		Path: cmd.Content.path, MaxSize: int64(cmd.MaxSize), Overwrite: cmd.Overwrite, OnProgress: progress.update,
	})
	progress.stop()
	if err != nil {
		if progress.doneBytes.Load() > 0 && (ctx.Err() != nil || errors.Is(err, lumen.ErrTimeout) || errors.Is(err, syscall.ENOSPC)) {
			c.printNote("Run the same command again to resume.")
		}
		if errors.Is(err, fs.ErrExist) && !cmd.Overwrite {
			if info, statErr := os.Stat(cmd.Output); statErr == nil && info.IsDir() {
				return fmt.Errorf("%w (name a new path inside that directory; --overwrite would delete its contents)", err)
			}
			return fmt.Errorf("%w (--overwrite replaces it)", err)
		}
		return err
	}
	elapsed := time.Since(start)
	if progress.isVisible {
		c.printNote("Fetched %s in %v to %s", formatSize(size), elapsed.Round(time.Millisecond), quoteName(cmd.Output))
	}
	return c.printResult(getOutput{CID: cmd.Content.cid, Path: cmd.Content.path, Output: filepath.Clean(cmd.Output), Size: size, Seconds: elapsed.Seconds()}, "")
}
