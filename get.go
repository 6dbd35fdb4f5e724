package lumen

import (
	"context"
	"io"
	"io/fs"
	"iter"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/output"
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

func (c *Client) convertGetOptions(options GetOptions) output.GetOptions {
	return output.GetOptions{
		Path: options.Path, Timeout: c.timeout, MaxSize: options.MaxSize, Overwrite: options.Overwrite,
		Memory: c.memory, OnSkip: options.OnSkip, OnProgress: options.OnProgress,
	}
}

// Get writes a file to writer and returns its size. It calls WriteAt concurrently and out of
// order, so one slow chunk delays no other. For bytes in order, use [Client.Open].
func (c *Client) Get(ctx context.Context, cid CID, writer io.WriterAt, options GetOptions) (int64, error) {
	return output.GetTo(ctx, c.backend, cid, writer, c.convertGetOptions(options))
}

// GetPath downloads a file or directory tree and returns its content size. outputPath appears only
// when it is complete. Until then the data is in outputPath + ".lumen-partial", from which the
// same call resumes. An output that is in the way gives an error that wraps [io/fs.ErrExist].
// If outputPath ends in a separator, a file fails with [ErrNotDirectory].
func (c *Client) GetPath(ctx context.Context, cid CID, outputPath string, options GetOptions) (int64, error) {
	return output.GetPath(ctx, c.backend, cid, outputPath, c.convertGetOptions(options))
}

// SyncOptions configures [Client.Sync].
type SyncOptions struct {
	// Path selects a directory below the CID.
	Path string
	// Include, unless it is empty, limits writes and deletions to the entries that match one of its globs, and those
	// below them. A glob with a slash before its end matches a path from the top, and any other a name at any depth.
	Include []string
	// Delete removes the local entries that the tree lacks, once all of it has been listed and no file was unavailable.
	Delete bool
	// KeepGoing leaves out unavailable files instead of failing.
	KeepGoing bool
	// IndexDirectory, if set, is where verified files are remembered. Without it, each call reads every file.
	IndexDirectory string
	// OnSkip, if set, receives each entry that is left out: it is taken down, conflicts with a local entry, is unsupported
	// by the file system, or is unavailable. The error then wraps [ErrIncomplete]. Calls do not overlap.
	OnSkip func(path string, cause error)
	// OnProgress, if set, receives the bytes that have been written or compared. totalBytes can grow. Calls do not overlap.
	OnProgress func(doneBytes, totalBytes int64)
}

// SyncResult has the WrittenCount, WrittenSize, UnchangedCount and DeletedCount of a sync, and its IndexError.
type SyncResult = output.SyncResult

// Sync updates directoryPath in place to the tree at cid, and fetches and writes only the files that differ. Each is
// replaced atomically, so an interruption or a power loss leaves it old or new, and the same call resumes. The result
// is also valid after an error.
func (c *Client) Sync(ctx context.Context, cid CID, directoryPath string, options SyncOptions) (SyncResult, error) {
	return output.Sync(ctx, c.backend, cid, directoryPath, output.SyncOptions{
		GetOptions: c.convertGetOptions(GetOptions{Path: options.Path, OnSkip: options.OnSkip, OnProgress: options.OnProgress}),
		Include:    options.Include, Delete: options.Delete, KeepGoing: options.KeepGoing, IndexDirectory: options.IndexDirectory,
	})
}

// Entry describes a file, a directory or a symbolic link.
type Entry struct {
	// Path is slash-separated and relative to the CID, whose own Path is empty. It need not be UTF-8.
	Path string
	// Mode has the type, and the permissions that a download applies before the umask.
	Mode fs.FileMode
	// Size is a file's size in bytes.
	Size int64
	// Target is a symbolic link's target.
	Target string
	// CID is nil for an entry that is addressed only by its path: a subdirectory, a link, or a
	// small file that shares its chunk.
	CID *CID
}

func newEntry(item files.Item) Entry {
	entry := Entry{Path: item.Path(), Mode: item.GetMode(), Size: item.Content.Size, Target: item.Target}
	if cid, ok := item.GetCID(); ok {
		entry.CID = &cid
	}
	return entry
}

// Stat describes the entry at path below cid; an empty path is cid itself. Here and in the other
// methods, a path follows symbolic links as long as they stay inside the tree.
func (c *Client) Stat(ctx context.Context, cid CID, path string) (Entry, error) {
	item, err := c.resolver.Stat(ctx, cid, path)
	if err != nil {
		return Entry{}, err
	}
	return newEntry(item), nil
}

// List yields the entries of the directory at path, in order of name. An error is the last element.
func (c *Client) List(ctx context.Context, cid CID, path string) iter.Seq2[Entry, error] {
	return c.scan(ctx, cid, path, c.resolver.List)
}

// Walk is like [Client.List], but continues with each subdirectory. It follows no links.
func (c *Client) Walk(ctx context.Context, cid CID, path string) iter.Seq2[Entry, error] {
	return c.scan(ctx, cid, path, c.resolver.Walk)
}

func (c *Client) scan(ctx context.Context, cid CID, path string, listItems func(context.Context, files.Item) iter.Seq2[files.Item, error]) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		directory, err := c.resolver.Stat(ctx, cid, path)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		for item, err := range listItems(ctx, directory) {
			if !yield(newEntry(item), err) {
				return
			}
		}
	}
}

// FS returns a read-only view of the tree at cid that is valid until ctx ends. It implements
// [fs.StatFS] and [fs.ReadLinkFS], and its files have the methods of [File].
func (c *Client) FS(ctx context.Context, cid CID) fs.FS { return c.resolver.FS(ctx, cid) }

// File is an open file. Sequential reads fetch ahead within the client's memory limit. ReadAt is safe
// for concurrent use; the other methods are not.
type File interface {
	io.ReadSeekCloser
	io.ReaderAt
	io.WriterTo
	// Size returns the file's size in bytes.
	Size() int64
	// SetReadAheadLimit stops the read-ahead at offset end. Reading further still works.
	SetReadAheadLimit(end int64)
}

// Open opens the file at path below cid; an empty path is cid itself. ctx covers all reads.
func (c *Client) Open(ctx context.Context, cid CID, path string) (File, error) {
	item, err := c.resolver.Stat(ctx, cid, path)
	if err != nil {
		return nil, err
	}
	reader, err := c.resolver.Open(ctx, item)
	if err != nil {
		return nil, err
	}
	return reader, nil
}
