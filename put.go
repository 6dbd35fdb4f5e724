package lumen

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/receipts"
)

// PutOptions configures an upload.
type PutOptions struct {
	// Publisher authorizes the upload. Only an open network needs none.
	Publisher *Publisher
	// ReceiptDirectory, if set, keeps the upload's receipts for [OpenReceipts], and lets an
	// interrupted upload of the same path skip the chunks that it has saved.
	ReceiptDirectory string
	// Restart saves every chunk again, even if an interrupted upload has its receipts.
	Restart bool
	// OnChunk, if set, receives each saved chunk, the root last. Calls do not overlap.
	OnChunk func(SavedChunk)
	// OnProgress, if set, receives the content bytes saved so far. Calls do not overlap.
	OnProgress func(savedBytes int64)
}

// PutResult describes saved content.
type PutResult struct {
	CID CID `json:"cid"`
	// Size is the number of content bytes.
	Size int64 `json:"size"`
}

// Put stores everything that reader yields as one file. It succeeds only if [ReplicaCount] nodes
// have signed for every chunk; otherwise the error wraps [ErrRefused]. A Lumen key file
// fails with [ErrPrivateKey].
func (c *Client) Put(ctx context.Context, reader io.Reader, options PutOptions) (PutResult, error) {
	return c.put("", options, func(options files.PutOptions) (files.PutResult, error) {
		return files.PutReader(ctx, c.backend, reader, options)
	})
}

// PutPath is like [Client.Put] for the file or directory tree at path. A tree keeps its names,
// executable bits, symbolic links and empty directories, but no times or owners.
func (c *Client) PutPath(ctx context.Context, path string, options PutOptions) (PutResult, error) {
	source, err := filepath.Abs(path)
	if err != nil {
		return PutResult{}, err
	}
	return c.put(source, options, func(options files.PutOptions) (files.PutResult, error) {
		return files.PutPath(ctx, c.backend, path, options)
	})
}

func (c *Client) put(source string, options PutOptions, save func(files.PutOptions) (files.PutResult, error)) (PutResult, error) {
	if err := c.checkPublisher(options.Publisher); err != nil {
		return PutResult{}, err
	}
	fileOptions := files.PutOptions{Publisher: options.Publisher, OnChunk: options.OnChunk, OnProgress: options.OnProgress}
	var journal *receipts.Journal
	if options.ReceiptDirectory != "" {
		var err error
		if journal, err = receipts.OpenJournal(options.ReceiptDirectory, c.network.ID, source, !options.Restart); err != nil {
			return PutResult{}, err
		}
		defer journal.Close()
		fileOptions.Journal = journal
	}
	result, err := save(fileOptions)
	if err == nil && journal != nil {
		err = journal.Commit(result.CID)
	}
	if err != nil {
		return PutResult{}, err
	}
	return PutResult{CID: result.CID, Size: result.Size}, nil
}

// checkPublisher applies the nodes' own check, so that a wrong key fails before anything is read.
func (c *Client) checkPublisher(publisher *Publisher) error {
	var key ChunkKey
	if err := identity.NewAuthorizer(c.network).Verify(key, publisher.Authorize(c.network.ID, key)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return nil
}
