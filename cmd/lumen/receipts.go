package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/lumen-archive/lumen"
)

type receiptDirectoryFlag struct {
	ReceiptDirectory string `name:"receipt-dir" type:"path" default:"${default_receipt_dir}" placeholder:"DIR" help:"Where put keeps receipts (default: ${default})."`
}

type receiptsCommand struct {
	Export exportReceiptsCommand `cmd:"" help:"Write the receipts of an upload from this machine to standard output."`
	Verify verifyReceiptsCommand `cmd:"" help:"Verify exported receipts offline."`
}

type exportReceiptsCommand struct {
	Content contentPath `arg:"" name:"cid" help:"The CID that put printed, or PUBLISHER/NAME."`
	fetchFlags
	receiptDirectoryFlag
}

func (cmd *exportReceiptsCommand) Run(ctx context.Context, c *console) error {
	c.isStdoutData = true
	if cmd.Content.path != "" {
		return newUsageError("receipts cover a whole upload, so remove the path %q", cmd.Content.path)
	}
	// Only a name needs the network.
	if cmd.Content.name != "" {
		client, err := cmd.openContent(ctx, c, &cmd.Content)
		if err != nil {
			return err
		}
		defer client.Close()
	}
	network, err := cmd.loadNetwork()
	if err != nil {
		return err
	}
	bundle, err := lumen.OpenReceipts(cmd.ReceiptDirectory, network, cmd.Content.cid)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("receipts of %s %w in %s: only the machine that ran put has them", cmd.Content.cid, lumen.ErrNotFound, cmd.ReceiptDirectory)
	}
	if err != nil {
		return err
	}
	defer bundle.Close()
	size, err := io.Copy(c.stdout, bundle)
	if err != nil {
		return err
	}
	return c.printResult(map[string]any{"cid": cmd.Content.cid, "size": size}, "")
}

type verifyReceiptsCommand struct {
	File string `arg:"" type:"path" help:"Exported receipts, or - for standard input."`
	networkFlag
}

func (cmd *verifyReceiptsCommand) Run(c *console) error {
	network, err := cmd.loadNetwork()
	if err != nil {
		return err
	}
	bundle := os.Stdin
	if cmd.File != "-" {
		if bundle, err = os.Open(cmd.File); err != nil {
			return err
		}
		defer bundle.Close()
	}
	summary, err := lumen.VerifyReceipts(network, decodeText(bundle))
	if err != nil {
		return err
	}
	var restriction string
	if summary.Base.IsManifest {
		restriction = fmt.Sprintf(" that it adds to %s", summary.Base)
	}
	return c.printResult(summary, "%s: each of %d chunks%s has valid receipts from at least %d nodes (%d receipts, %d nodes in all).\n",
		summary.CID, summary.ChunkCount, restriction, lumen.ReplicaCount, summary.ReceiptCount, summary.SignerCount)
}
