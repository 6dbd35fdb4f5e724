package lumen

import (
	"context"
	"io"

	"github.com/lumen-archive/lumen/internal/files"
)

// GetOptions configures a download.
type GetOptions struct {
	// Path selects a slash-separated path below a directory's CID.
	Path string
	// MaxSize, if positive, fails with [ErrTooLarge] before larger content is fetched. It also limits
	// a tree to 256 entries plus one for each 4 KiB.
	MaxSize int64
	// Overwrite lets [Client.GetPath] replace an existing file, or a whole existing directory. The new
	// copy is synced first, and each entry keeps the permissions of the one that it replaces.
	Overwrite bool
	// OnSkip, if set, makes [Client.GetPath] leave out the entries of a tree that are unavailable, or
	// that the file system cannot hold, and receives each of them. The output then has the others, unless
	// it would replace an existing one, and the error wraps [ErrIncomplete]. Calls do not overlap.
	OnSkip func(path string, cause error)
	// OnProgress, if set, receives the content bytes written so far. Calls do not overlap.
	OnProgress func(writtenBytes, totalBytes int64)
}

func (c *Client) convertGetOptions(options GetOptions) files.GetOptions {
	return files.GetOptions{
		Path: options.Path, Timeout: c.timeout, MaxSize: options.MaxSize, Overwrite: options.Overwrite,
		Memory: c.memory, OnSkip: options.OnSkip, OnProgress: options.OnProgress,
	}
}

// Get writes a file to output and returns its size. It calls WriteAt concurrently and out of
// order, so one slow chunk delays no other. For bytes in order, use [Client.Open].
func (c *Client) Get(ctx context.Context, cid CID, output io.WriterAt, options GetOptions) (int64, error) {
	return files.GetTo(ctx, c.backend, cid, output, c.convertGetOptions(options))
}

// GetPath downloads a file or directory tree and returns its content size. outputPath appears only
// when it is complete. Until then the data is in outputPath + ".lumen-partial", from which the
// same call resumes. An output that is in the way gives an error that wraps [io/fs.ErrExist].
// If outputPath ends in a separator, a file fails with [ErrNotDirectory].
func (c *Client) GetPath(ctx context.Context, cid CID, outputPath string, options GetOptions) (int64, error) {
	return files.GetPath(ctx, c.backend, cid, outputPath, c.convertGetOptions(options))
}
