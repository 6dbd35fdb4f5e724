package main

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/files"
)

type putCommand struct {
	Path string `arg:"" type:"path" help:"File or directory to store, or - for standard input."`
	clientFlags
	PublisherKey string `type:"path" default:"${default_publisher_key}" placeholder:"FILE" help:"Publisher key; an open network needs none (default: ${default})."`
	receiptDirectoryFlag
	Resume bool `negatable:"" default:"true" help:"Skip the chunks that an interrupted put of this path has saved (default: true)."`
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
	client, network, err := cmd.connect(ctx, c, 0, minPeersForLocalUpload)
	if err != nil {
		return err
	}
	defer client.Close()
	options := lumen.PutOptions{ReceiptDirectory: cmd.ReceiptDirectory, Restart: !cmd.Resume}
	if options.Publisher, err = cmd.loadPublisher(); err != nil {
		return err
	}
	// The upload matters more than a local copy of its receipts.
	var chunks []lumen.SavedChunk
	if err := os.MkdirAll(cmd.ReceiptDirectory, 0o700); err != nil {
		c.printNote("Receipts are not kept, and this upload cannot resume: %v", err)
		options.ReceiptDirectory = ""
		options.OnChunk = func(chunk lumen.SavedChunk) { chunks = append(chunks, chunk) }
	}

	result, err := cmd.upload(ctx, c, client, options)
	if err != nil {
		return err
	}
	if !c.isJSON {
		return c.printResult(nil, "%s\n", result.CID)
	}
	list, err := c.startList(result, "chunks")
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = list.add(newChunkOutput(chunks[index]))
	}
	if err == nil && options.ReceiptDirectory != "" {
		err = cmd.addStoredChunks(list, network, result.CID)
	}
	if err != nil {
		return err
	}
	return c.printJSON(struct{}{})
}

// loadPublisher returns nil if no key was named and the default one does not exist.
func (cmd *putCommand) loadPublisher() (*lumen.Publisher, error) {
	publisher, err := lumen.LoadPublisher(cmd.PublisherKey)
	if errors.Is(err, fs.ErrNotExist) && cmd.PublisherKey == getDefaultPaths()["default_publisher_key"] {
		return nil, nil
	}
	return publisher, err
}

func (cmd *putCommand) upload(ctx context.Context, c *console, client *lumen.Client, options lumen.PutOptions) (lumen.PutResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	progress := c.startProgress("Saved")
	defer progress.stop()
	options.OnProgress = progress.doneBytes.Store
	if cmd.Path == "-" {
		return client.Put(ctx, newInterruptibleReader(ctx, os.Stdin), options)
	}
	if progress.isVisible {
		go func() {
			if size, err := files.MeasurePath(ctx, cmd.Path); err == nil {
				progress.totalBytes.Store(size)
			}
		}()
	}
	return client.PutPath(ctx, cmd.Path, options)
}

// newInterruptibleReader fails once ctx ends, even while input blocks.
func newInterruptibleReader(ctx context.Context, input io.Reader) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.CopyBuffer(writer, struct{ io.Reader }{input}, make([]byte, 1<<20))
		writer.CloseWithError(err)
	}()
	return reader
}

// addStoredChunks streams the chunks from disk, so that their number does not affect memory.
func (cmd *putCommand) addStoredChunks(list *jsonList, network *lumen.Network, cid lumen.CID) error {
	bundle, err := lumen.OpenReceipts(cmd.ReceiptDirectory, network, cid)
	if err != nil {
		return err
	}
	defer bundle.Close()
	for chunk, err := range lumen.ReadReceipts(bundle) {
		if err == nil {
			err = list.add(newChunkOutput(chunk))
		}
		if err != nil {
			return err
		}
	}
	return nil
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
