package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/lumen-archive/lumen"
)

const drainPollInterval = time.Second

type drainCommand struct {
	Keep   byteSize `xor:"mode" placeholder:"SIZE" help:"Stop when this much remains, to shrink instead of leaving (default: 0)."`
	Cancel bool     `xor:"mode" help:"Stop a drain, finished or not, so that the node accepts chunks again."`
	dataDirectoryFlag
}

func (cmd *drainCommand) Run(ctx context.Context, c *console) error {
	connection, err := cmd.connectNode(ctx)
	if err != nil {
		return err
	}
	if cmd.Cancel {
		if err := connection.CancelDrain(ctx); err != nil {
			return err
		}
		return c.printResult(map[string]any{"canceled": true}, "The node accepts chunks again.\n")
	}
	before, err := connection.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := cmd.drain(ctx, c, connection, before); err != nil {
		c.printNote("No chunk was lost. Run the same command again to continue.")
		return err
	}
	after, err := connection.GetStatus(ctx)
	if err != nil {
		return err
	}
	advice := "Stop the node; its data directory can then be deleted. It accepts no chunks until `lumen drain --cancel`."
	if after.SetAsideChunkCount > 0 {
		advice = fmt.Sprintf("Stop the node, but keep its data directory: no node accepts %d chunks of a revoked publisher, whose upload seems never "+
			"to have finished. `lumen drain --cancel` serves them again.", after.SetAsideChunkCount)
	}
	if cmd.Keep > 0 {
		advice = "Lower the quota in the node's configuration before its next start."
	}
	result := map[string]any{
		"chunk_count": after.ChunkCount, "used_bytes": after.UsedBytes, "freed_bytes": before.UsedBytes - after.UsedBytes,
		"set_aside_chunk_count": after.SetAsideChunkCount,
	}
	return c.printResult(result,
		"Handed off %s; the node keeps %s (%s). %s\n",
		formatSize(before.UsedBytes-after.UsedBytes), english.Plural(after.ChunkCount, "chunk", ""), formatSize(after.UsedBytes), advice)
}

func (cmd *drainCommand) drain(ctx context.Context, c *console, connection *lumen.NodeConnection, before lumen.Status) error {
	progress := c.startProgress("Handed off")
	defer progress.stop()
	done := make(chan error, 1)
	go func() { done <- connection.Drain(ctx, int64(cmd.Keep)) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(drainPollInterval):
		}
		if status, err := connection.GetStatus(ctx); err == nil {
			progress.update(before.UsedBytes-status.UsedBytes, before.UsedBytes-int64(cmd.Keep))
		}
	}
}
