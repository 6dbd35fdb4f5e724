package output

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// maxSpansPerBatch bounds the spans that are collected before their chunks are requested.
	maxSpansPerBatch = 16 << 10

	// MaxSize allows one entry for each entryDiskSize bytes, the block that it takes on common file
	// systems, in addition to freeEntryCount.
	entryDiskSize  = 4 << 10
	freeEntryCount = 256
)

var (
	// ErrTooLarge reports content that exceeds GetOptions.MaxSize.
	ErrTooLarge = errors.New("content is too large")
	// ErrIncomplete reports an output that lacks the entries passed to GetOptions.OnSkip.
	ErrIncomplete = errors.New("the output is incomplete")
)

// GetOptions configures a download.
type GetOptions struct {
	// Path selects a file or directory below the CID. Empty means the CID itself.
	Path string
	// Timeout is how long a chunk may make no progress. Zero selects download.DefaultTimeout.
	Timeout time.Duration
	// Memory is the budget that the download shares with others. Nil gives it one of its own.
	Memory *files.Memory
	// MaxSize, if positive, refuses larger content, or a tree whose entries alone would take more
	// disk space, before any of it is fetched.
	MaxSize int64
	// Overwrite lets GetPath replace an existing output.
	Overwrite bool
	// OnSkip, if set, lets GetPath leave out the entries of a tree that are unavailable or that the
	// file system cannot hold. It receives each one, one call at a time.
	OnSkip func(path string, cause error)
	// OnChunk, if set, is called when each fetch ends, manifests included, one call at a time.
	OnChunk func(download.Request, download.Trace)
	// OnProgress, if set, receives the content bytes written so far, one call at a time.
	OnProgress func(writtenBytes, totalBytes int64)
}

// GetTo writes the file that cid names to output. It calls WriteAt concurrently, for disjoint
// ranges, and only with verified bytes. If output is also an io.ReaderAt, reconstructing a chunk reads
// the rest of its parity group from there, and not from the network.
func GetTo(ctx context.Context, fetcher files.Fetcher, cid manifest.CID, output io.WriterAt, options GetOptions) (size int64, err error) {
	d := newDownloader(ctx, fetcher, options)
	if reader, isReadable := output.(io.ReaderAt); isReadable {
		d.setSpanReader(newFileSpanReader(reader))
	}
	item, err := d.resolve(cid)
	if err == nil && item.IsDirectory() {
		err = fmt.Errorf("%s: %w", cid, files.ErrIsDirectory)
	}
	if err == nil {
		err = d.planFile(item, nil, func(t *task) error { return d.startWriterTask(t, output) })
	}
	if err := d.finish(err); err != nil {
		return 0, err
	}
	return d.totalBytes, nil
}

// span maps length bytes of a chunk to a file.
type span struct {
	file                *outputFile // nil for GetTo.
	fileOffset          int64
	chunkOffset, length int
}

// task is the download of one extent, which covers its spans.
type task struct {
	files.ChunkProgress
	spans []span
	// size is the number of content bytes that the task writes.
	size int64

	// earlier is the task of the chunk's first occurrence, if this is another.
	earlier   *files.OutputChunk
	isWritten bool
}

func (t *task) addSpan(e files.Extent, file *outputFile, fileOffset int64) {
	if len(t.spans) == 0 {
		t.Extent = e
	}
	end := max(t.Offset+t.Length, e.Offset+e.Length)
	t.Offset = min(t.Offset, e.Offset)
	t.Length = end - t.Offset
	t.spans = append(t.spans, span{file: file, fileOffset: fileOffset, chunkOffset: e.Offset, length: e.Length})
	t.size += int64(e.Length)
}

// downloader fetches the extents of one download in a window, in any order of completion.
type downloader struct {
	resolver    *files.Resolver
	stopReports func()
	options     GetOptions
	window      *files.Window
	streamID    uint64
	totalBytes  int64
	// output and readSpans are nil if what has been written cannot be read.
	output    *files.OutputIndex
	readSpans spanReader
	// startedBytes is the content of the tasks that have entered the window.
	startedBytes int64
	// prefetches end with window.Context.
	prefetches sync.WaitGroup

	progressMutex sync.Mutex
	writtenBytes  int64
}

func newDownloader(ctx context.Context, fetcher files.Fetcher, options GetOptions) *downloader {
	memory := files.EnsureMemory(options.Memory)
	window, sizer := files.NewWindow(ctx, memory, minWindowSize), new(windowSizer)
	resolver, stopReports := memory.NewDownloadResolver(fetcher, options.Timeout, func(request download.Request, trace download.Trace) {
		window.SetSize(sizer.addFetch(time.Now(), len(request.Buffer), trace))
		if options.OnChunk != nil {
			options.OnChunk(request, trace)
		}
	})
	return &downloader{resolver: resolver, stopReports: stopReports, options: options, window: window, streamID: files.GenerateStreamID()}
}

func (d *downloader) setSpanReader(readSpans spanReader) {
	d.readSpans = readSpans
	d.output = files.NewOutputIndex()
}

// resolve finds the item to download and checks its size.
func (d *downloader) resolve(cid manifest.CID) (files.Item, error) {
	stat := d.resolver.Stat
	if d.options.OnSkip != nil {
		stat = d.resolver.StatPastLostPages
	}
	item, err := stat(d.window.Context, cid, d.options.Path)
	if err != nil {
		return files.Item{}, err
	}
	totals, err := d.measure(item)
	if err == nil {
		err = d.checkLimits(totals)
	}
	if err == nil {
		err = d.resolver.CheckAllowed(d.window.Context, item)
	}
	if err != nil {
		return files.Item{}, err
	}
	d.totalBytes = totals.Size
	d.addProgress(0)
	return item, nil
}

// measure stops counting once the totals exceed the limits.
func (d *downloader) measure(item files.Item) (manifest.Totals, error) {
	switch {
	case item.Name == "":
		return item.Totals, nil
	case !item.IsDirectory():
		return manifest.Totals{Size: item.Content.Size}, nil
	}
	var totals manifest.Totals
	var options files.ScanOptions
	if d.options.OnSkip != nil {
		// The page counts toward the limits, because it may be available when its turn comes.
		options.OnLostPage = func(page files.LostPage) error {
			totals.Size += page.Totals.Size
			totals.EntryCount += page.Totals.EntryCount
			return nil
		}
	}
	for child, err := range d.resolver.WalkWithOptions(d.window.Context, item, options) {
		totals.Size += child.Content.Size
		totals.EntryCount++
		if err != nil || d.checkLimits(totals) != nil {
			return totals, err
		}
	}
	return totals, nil
}

func (d *downloader) checkLimits(totals manifest.Totals) error {
	maxSize := d.options.MaxSize
	maxEntryCount := freeEntryCount + maxSize/entryDiskSize
	switch {
	case maxSize <= 0:
		return nil
	case totals.Size > maxSize:
		return fmt.Errorf("%w: %d bytes, limit is %d", ErrTooLarge, totals.Size, maxSize)
	case totals.EntryCount > maxEntryCount:
		return fmt.Errorf("%w: %d entries, and a limit of %d bytes allows %d", ErrTooLarge, totals.EntryCount, maxSize, maxEntryCount)
	}
	return nil
}

// planFile passes one task for each distinct chunk of item to start, in order of first use.
func (d *downloader) planFile(item files.Item, file *outputFile, start func(*task) error) error {
	// Among several files, the others use the downlink while a late chunk waits for its list.
	if d.output != nil && files.HasOwnScope(item.Content) && item.Content.Size == d.totalBytes {
		d.prefetches.Go(func() { d.resolver.PrefetchParityList(d.window.Context, item.GetScope()) })
	}
	for offset := int64(0); offset < item.Content.Size; {
		var batch []*task
		tasks := make(map[manifest.Link]*task)
		for spanCount := 0; spanCount < maxSpansPerBatch && offset < item.Content.Size; spanCount++ {
			e, err := d.resolver.FindAllowedExtent(d.window.Context, item, offset)
			if err != nil {
				return err
			}
			if tasks[e.Link] == nil {
				tasks[e.Link] = new(task)
				batch = append(batch, tasks[e.Link])
			}
			tasks[e.Link].addSpan(e, file, offset)
			offset += int64(e.Length)
		}
		for _, t := range batch {
			if err := start(t); err != nil {
				return err
			}
		}
	}
	return nil
}

// startTask waits for capacity, and calls begin with a request for the blocks that cover t. The
// request's buffer has exactly their size, and is valid until finish returns.
func (d *downloader) startTask(t *task, begin func(download.Request) (finish func() error)) error {
	// spanWeight covers a span and its outputFile. minTaskWeight allows for the first.
	const spanWeight = 256
	t.ChunkProgress = files.NewChunkProgress(t.Extent)
	t.earlier = d.output.Find(t.Link)
	d.startedBytes += t.size
	return d.window.Start(chunkbuffer.GetWeight(t.Length)+spanWeight*(len(t.spans)-1), func() func() error {
		request := t.BuildRequest()
		request.Buffer = chunkbuffer.Allocate(t.Length)
		request.Stream = d.streamID
		request.IsUnordered = true
		request.FollowingBytes = d.totalBytes - d.startedBytes
		spans := t.spans // The index outlives the task.
		recordEnd := d.output.Add(&t.ChunkProgress, len(spans), func(buffer []byte, offset int) bool { return d.readSpans(spans, buffer, offset) })
		finish := begin(request)
		return func() error {
			defer chunkbuffer.Release(request.Buffer)
			err := finish()
			recordEnd(t.isWritten)
			return err
		}
	})
}

func (d *downloader) startFetch(t *task, request download.Request) func() ([]byte, error) {
	return d.resolver.StartDownloadFetch(d.window.Context, &t.ChunkProgress, request, d.output)
}

func (d *downloader) startWriterTask(t *task, output io.WriterAt) error {
	return d.startTask(t, func(request download.Request) func() error {
		wait := d.startFetch(t, request)
		return func() error {
			data, err := wait()
			if err != nil {
				return err
			}
			for _, s := range t.spans {
				if _, err := output.WriteAt(data[s.chunkOffset-t.Offset:][:s.length], s.fileOffset); err != nil {
					return err
				}
				d.addProgress(int64(s.length))
				if d.window.Context.Err() != nil {
					return context.Cause(d.window.Context)
				}
			}
			t.isWritten = true
			return nil
		}
	})
}

// finish waits for every task and returns the first error.
func (d *downloader) finish(err error) error {
	// A manifest that was loaded ahead can still arrive.
	defer d.stopReports()
	defer d.prefetches.Wait()
	return d.window.Wait(err)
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
