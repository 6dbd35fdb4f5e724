package main

import (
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
	CID lumen.CID `arg:"" name:"cid" help:"The CID that put printed."`
	networkFlag
	receiptDirectoryFlag
}

func (cmd *exportReceiptsCommand) Run(c *console) error {
	c.isStdoutData = true
	network, err := cmd.loadNetwork()
	if err != nil {
		return err
	}
	bundle, err := lumen.OpenReceipts(cmd.ReceiptDirectory, network, cmd.CID)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("receipts of %s %w in %s: only the machine that ran put has them", cmd.CID, lumen.ErrNotFound, cmd.ReceiptDirectory)
	}
	if err != nil {
		return err
	}
	defer bundle.Close()
	_, err = io.Copy(c.stdout, bundle)
	return err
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
	return c.printResult(summary, "%s: each of %d chunks has valid receipts from at least %d nodes (%d receipts, %d nodes in all).\n",
		summary.CID, summary.ChunkCount, lumen.ReplicaCount, summary.ReceiptCount, summary.SignerCount)
}
