package main

import (
	"context"
	"fmt"
	"io"

	"github.com/lumen-archive/lumen"
)

type catCommand struct {
	Content contentPath `arg:"" name:"cid" help:"CID or PUBLISHER/NAME, with an optional /PATH."`
	Offset  byteSize    `placeholder:"SIZE" help:"Start at this byte."`
	Length  *byteSize   `placeholder:"SIZE" help:"Write at most this many bytes."`
	MaxSize byteSize    `placeholder:"SIZE" help:"Refuse a file larger than this (default: no limit)."`
	fetchFlags
}

func (cmd *catCommand) Run(ctx context.Context, c *console) error {
	c.isStdoutData = true
	cmd.memoryLimit = catMemoryLimit
	cmd.cacheLimit = catCacheLimit
	client, err := cmd.openContent(ctx, c, &cmd.Content)
	if err != nil {
		return err
	}
	defer client.Close()
	file, err := client.Open(ctx, cmd.Content.cid, cmd.Content.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if cmd.MaxSize > 0 && file.Size() > int64(cmd.MaxSize) {
		return fmt.Errorf("%w: %d bytes, limit is %d", lumen.ErrTooLarge, file.Size(), cmd.MaxSize)
	}
	offset, err := file.Seek(min(int64(cmd.Offset), file.Size()), io.SeekStart)
	if err != nil {
		return err
	}
	var input io.Reader = file
	if cmd.Length != nil && int64(*cmd.Length) < file.Size()-offset {
		file.SetReadAheadLimit(offset + int64(*cmd.Length))
		input = io.LimitReader(file, int64(*cmd.Length))
	}
	size, err := io.Copy(c.stdout, input)
	if err != nil {
		return err
	}
	return c.printResult(map[string]any{"cid": cmd.Content.cid, "size": size}, "")
}
