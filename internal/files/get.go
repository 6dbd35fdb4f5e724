package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// finalBatchSize is the number of chunks at the end of a download that are scheduled to finish
// together.
const finalBatchSize = 12

// ErrTooLarge reports content that exceeds GetOptions.MaxSize.
var ErrTooLarge = errors.New("content is too large")

// GetOptions configures a download.
type GetOptions struct {
	// Path selects a file or directory below the CID. Empty means the CID itself.
	Path string
	// Timeout is how long a chunk may make no progress. Zero selects download.DefaultTimeout.
	Timeout time.Duration
	// MaxSize, if positive, refuses larger content before any of it is fetched.
	MaxSize int64
	// Overwrite lets GetPath replace an existing output.
	Overwrite bool
	// OnChunk, if set, is called when each fetch ends, manifests included, one call at a time.
	OnChunk func(download.Request, download.Trace)
	// OnProgress, if set, receives the content bytes written so far, one call at a time.
	OnProgress func(writtenBytes, totalBytes int64)
}

// GetTo writes the file that cid names to output. It calls WriteAt concurrently, for disjoint
// ranges, and only with verified bytes.
func GetTo(ctx context.Context, fetcher Fetcher, cid manifest.CID, output io.WriterAt, options GetOptions) (size int64, err error) {
	d := newDownloader(ctx, fetcher, options)
	item, err := d.resolve(cid)
	if err == nil && item.IsDirectory() {
		err = fmt.Errorf("%s: %w", cid, ErrIsDirectory)
	}
	if err == nil {
		err = d.addFile(item, &writerDestination{output})
	}
	if err := d.finish(err); err != nil {
		return 0, err
	}
	return d.totalBytes, nil
}

// destination receives one file's bytes.
type destination interface {
	io.WriterAt
	// hasExtent reports whether an earlier download already wrote e at offset.
	hasExtent(e extent, offset int64) bool
}

type writerDestination struct{ io.WriterAt }

func (*writerDestination) hasExtent(extent, int64) bool { return false }

// task is the download of one extent.
type task struct {
	extent extent
	// extraWeight is the task's memory apart from the chunk.
	extraWeight int
	// size is the number of content bytes that the task writes.
	size int64
	// isComplete, if set, reports whether an earlier download already did the work.
	isComplete func() bool
	write      func(data []byte) error
}

// downloader fetches the extents of one download in a window, in any order of completion.
type downloader struct {
	resolver *Resolver
	options  GetOptions
	window   *window
	streamID uint64
	// delayed holds the latest tasks until it is known whether they are the final batch.
	delayed    []task
	totalBytes int64

	progressMutex sync.Mutex
	writtenBytes  int64
}

func newDownloader(ctx context.Context, fetcher Fetcher, options GetOptions) *downloader {
	resolver := NewResolver(fetcher, options.Timeout)
	resolver.onChunk = options.OnChunk
	return &downloader{resolver: resolver, options: options, window: newWindow(ctx), streamID: generateStreamID()}
}

// resolve finds the item to download and checks its size.
func (d *downloader) resolve(cid manifest.CID) (Item, error) {
	item, err := d.resolver.Stat(d.window.ctx, cid, d.options.Path)
	if err != nil {
		return Item{}, err
	}
	switch {
	case item.Name == "":
		d.totalBytes = item.Totals.Size
	case !item.IsDirectory():
		d.totalBytes = item.Content.Size
	default:
		for child, err := range d.resolver.Walk(d.window.ctx, item) {
			if err != nil {
				return Item{}, err
			}
			d.totalBytes += child.Content.Size
		}
	}
	if d.options.MaxSize > 0 && d.totalBytes > d.options.MaxSize {
		return Item{}, fmt.Errorf("%w: %d bytes, limit is %d", ErrTooLarge, d.totalBytes, d.options.MaxSize)
	}
	d.addProgress(0)
	return item, nil
}

// addFile queues the extents of item.
func (d *downloader) addFile(item Item, output destination) error {
	if item.Name == "" && !item.Root.CID.IsManifest {
		// Resolving a raw CID has fetched its chunk.
		root, err := d.resolver.load(d.window.ctx, item.Root)
		if err != nil {
			return err
		}
		if _, err := output.WriteAt(root.data, 0); err != nil {
			return err
		}
		d.addProgress(item.Content.Size)
		return nil
	}
	for next := int64(0); next < item.Content.Size; {
		offset := next
		e, err := d.resolver.findExtent(d.window.ctx, item.Content, offset)
		if err != nil {
			return err
		}
		next += int64(e.length)
		err = d.add(task{
			extent: e, size: int64(e.length),
			isComplete: func() bool { return output.hasExtent(e, offset) },
			write: func(data []byte) error {
				_, err := output.WriteAt(data, offset)
				return err
			},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *downloader) add(t task) error {
	if t.isComplete != nil && t.isComplete() {
		d.addProgress(t.size)
		return context.Cause(d.window.ctx)
	}
	d.delayed = append(d.delayed, t)
	if len(d.delayed) <= finalBatchSize {
		return nil
	}
	oldest := d.delayed[0]
	d.delayed[0] = task{}
	d.delayed = d.delayed[1:]
	return d.start(oldest, 0)
}

func (d *downloader) start(t task, batchID uint64) error {
	weight := t.extent.link.Size
	if chunkbuffer.IsPooled(weight) {
		weight = chunk.MaxSize
	}
	return d.window.start(weight+t.extraWeight, func() func() error {
		request := t.extent.buildRequest()
		request.Buffer, request.Stream, request.Batch = chunkbuffer.Acquire(request.Size), d.streamID, batchID
		wait := d.resolver.startFetch(d.window.ctx, request)
		return func() error {
			defer chunkbuffer.Release(request.Buffer)
			data, err := wait()
			if err != nil {
				return err
			}
			if err := t.write(data); err != nil {
				return err
			}
			d.addProgress(t.size)
			return nil
		}
	})
}

// finish starts the final batch unless err is set, waits for every task and returns the first error.
func (d *downloader) finish(err error) error {
	for index := 0; index < len(d.delayed) && err == nil; index++ {
		err = d.start(d.delayed[index], d.streamID)
	}
	return d.window.wait(err)
}

func (d *downloader) addProgress(size int64) {
	if d.options.OnProgress == nil {
		return
	}
	d.progressMutex.Lock()
	defer d.progressMutex.Unlock()
	d.writtenBytes += size
	d.options.OnProgress(d.writtenBytes, d.totalBytes)
}
