package output

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	// checkpointInterval is the most progress that a killed download loses.
	checkpointInterval = 500 * time.Millisecond
	// minResumedRangeSize is the smallest part of a chunk that is compared with the block hashes. That takes the
	// hashes, the blocks at both ends, and a second round trip.
	minResumedRangeSize = 4 * chunk.BlockSize
)

// diskTask writes one task's extent to its files. It writes blocks as they arrive, because a
// download's open chunks finish together, and an interruption would otherwise lose them all.
type diskTask struct {
	*task
	writer  *treeWriter
	request download.Request
}

func (w *treeWriter) startDiskTask(t *task) error {
	return w.startTask(t, func(request download.Request) func() error {
		d := &diskTask{task: t, writer: w, request: request}
		run := d.resume
		switch {
		case t.earlier != nil && t.IsWhole():
			run = d.copyEarlier
		case !w.hasLocalData(t):
			run = d.startFetch()
		}
		w.tasks.Add(1)
		return func() error {
			defer w.tasks.Done()
			err := d.skipOrFail(run())
			if err != nil {
				w.window.Cancel(err) // Whoever waits for w.tasks finds the error there.
			}
			return err
		}
	})
}

// hasLocalData reports whether an earlier download or the old copy can have bytes of t.
func (w *treeWriter) hasLocalData(t *task) bool {
	return t.isResumed() || w.old != nil && w.old.hasCandidate(t)
}

func (t *task) isResumed() bool {
	return slices.ContainsFunc(t.spans, func(s span) bool { return s.file.isResumed })
}

// skipOrFail keeps the files whose blocks have all been written before the chunk became unavailable.
func (d *diskTask) skipOrFail(cause error) (err error) {
	if errors.Is(cause, takedown.ErrBlocked) {
		// After an error, no file is known to be allowed.
		if blocked, _ := d.writer.resolver.GetBlocked(d.writer.window.Context); slices.ContainsFunc(blocked, d.IsWithheld) {
			return d.fetchAllowedSpans(blocked, cause)
		}
	}
	for index := 0; index < len(d.spans) && cause != nil && err == nil; index++ {
		if s := d.spans[index]; !files.IsUnavailable(cause) || !d.Blocks.IsRangeVerified(s.chunkOffset, s.chunkOffset+s.length) {
			err = d.writer.skipOrFail(cause, s.file)
		}
	}
	return err
}

// fetchAllowedSpans follows a fetch that a takedown has failed with cause. It skips the files that overlap
// blocked, and fetches the unwritten blocks of the others.
func (d *diskTask) fetchAllowedSpans(blocked files.Blocklist, cause error) error {
	var tasks []*task
	for _, s := range d.spans {
		e := files.Extent{Link: d.Link, Offset: s.chunkOffset, Length: s.length, Scope: d.Scope}
		if slices.ContainsFunc(blocked, e.Overlaps) {
			if err := d.writer.skipOrFail(cause, s.file); err != nil {
				return err
			}
			continue
		}
		for block := range e.SplitBlocks() {
			start, end := max(block.Offset, e.Offset), min(block.Offset+block.Length, e.Offset+e.Length)
			if d.Blocks.IsRangeVerified(start, end) {
				continue
			}
			block.Offset, block.Length = start, end-start
			if len(tasks) == 0 || !d.writer.resolver.CanJoin(d.writer.window.Context, tasks[len(tasks)-1].Extent, block) {
				tasks = append(tasks, new(task))
			}
			tasks[len(tasks)-1].addSpan(block, s.file, s.fileOffset+int64(start-e.Offset))
		}
	}
	// The tasks run in sequence in this one's buffer, because waiting for the window's capacity could deadlock.
	for _, t := range tasks {
		t.ChunkProgress = files.NewChunkProgress(t.Extent)
		retry := &diskTask{task: t, writer: d.writer, request: t.BuildRequest()}
		retry.request.Buffer, retry.request.Stream, retry.request.IsUnordered = d.request.Buffer[:t.Length], d.request.Stream, true
		if err := retry.skipOrFail(retry.startFetch()()); err != nil {
			return err
		}
	}
	return nil
}

// copyEarlier takes the chunk from another file of the output.
func (d *diskTask) copyEarlier() error {
	d.earlier.ReadWhenDone(d.request.Buffer)
	if chunk.Sum(d.request.Buffer) != d.Link.CID.Key {
		return d.resume()
	}
	return d.writeRemainder(d.request.Buffer)
}

// resume keeps what an earlier download wrote, or the old copy has. It trusts nothing but the chunk's
// key, so it needs no journal and survives a power loss.
func (d *diskTask) resume() error {
	data := d.request.Buffer
	clear(data)
	isResumed := d.isResumed()
	isOnDisk := isResumed && d.writer.readPartialSpans(d.spans, data, d.Offset)
	isComplete := isResumed && d.matchesKey(data)
	// A chunk that occurs twice was read only once.
	if isComplete && isOnDisk && d.size == int64(len(data)) {
		d.isWritten = true
		for _, s := range d.spans {
			d.writer.addWrittenBytes(s.file, int64(s.length))
		}
		return nil
	}
	if !isComplete && d.writer.old != nil {
		d.fillFromOldCopy(data)
		isComplete = d.matchesKey(data)
	}
	if isComplete {
		return d.writeRemainder(data)
	}
	// Checking blocks costs a round trip for their hashes.
	hasData := !isZero(data)
	if hasData && !d.IsWhole() && d.Length >= minResumedRangeSize {
		err := d.writer.resolver.CompleteRange(d.writer.window.Context, &d.ChunkProgress, d.request)
		writeErr := d.writeVerified(data)
		d.isWritten = err == nil && writeErr == nil
		return cmp.Or(writeErr, err)
	}
	d.request.IsResumed = hasData && d.IsWhole()
	err := d.startFetch()()
	if files.IsUnavailable(err) && d.request.IsResumed && d.writer.options.OnSkip != nil && len(d.spans) > 1 {
		return cmp.Or(d.writeServedBlocks(), err)
	}
	return err
}

func (d *diskTask) matchesKey(data []byte) bool {
	return d.IsWhole() && chunk.Sum(data) == d.Link.CID.Key
}

// writeServedBlocks follows a resumed fetch that has failed. That does not report the blocks that it has
// reused, so skipOrFail would omit their files.
func (d *diskTask) writeServedBlocks() error {
	d.writer.resolver.FillServedBlocks(d.writer.window.Context, &d.ChunkProgress, d.request.Buffer)
	return d.writeVerified(d.request.Buffer)
}

// fillFromOldCopy replaces the blocks of data that have not been written.
func (d *diskTask) fillFromOldCopy(data []byte) {
	if isZero(data) {
		d.writer.old.readChunk(d.task, data)
		return
	}
	old := chunkbuffer.Allocate(len(data))
	defer chunkbuffer.Release(old)
	d.writer.old.readChunk(d.task, old)
	offset := 0
	for block := range slices.Chunk(data, chunk.BlockSize) {
		if isZero(block) {
			copy(block, old[offset:])
		}
		offset += len(block)
	}
}

func (d *diskTask) startFetch() (finish func() error) {
	wait := d.writer.startFetch(d.task, d.request)
	results := make(chan download.Result, 1)
	go func() {
		data, err := wait()
		results <- download.Result{Data: data, Err: err}
	}()
	return func() error {
		checkpoints := time.NewTicker(checkpointInterval)
		defer checkpoints.Stop()
		// A checkpoint would write a part of a file before all of it can be compared.
		if slices.ContainsFunc(d.spans, func(s span) bool { return s.file.isComparable }) {
			checkpoints.Stop()
		}
		for {
			select {
			case <-checkpoints.C:
				if err := d.writeVerified(d.request.Buffer); err != nil {
					d.writer.window.Cancel(err) // The fetch still owns the buffer.
				}
			case result := <-results:
				if result.Err != nil {
					return cmp.Or(d.writeVerified(d.request.Buffer), result.Err)
				}
				return d.writeRemainder(result.Data)
			}
		}
	}
}

// writeRemainder writes the blocks of the verified extent that no checkpoint has written.
func (d *diskTask) writeRemainder(data []byte) error {
	d.Blocks.MarkRangeVerified(d.Offset, d.Offset+d.Length)
	err := d.writeVerified(data)
	d.isWritten = err == nil
	return err
}

// writeVerified writes each run of verified blocks that is not on disk yet.
func (d *diskTask) writeVerified(data []byte) error {
	cursor := localfs.NewCursor(d.writer.root)
	defer cursor.Close()
	for start, end := range d.Blocks.TakeRuns(d.Link.Size) {
		if err := d.writeRange(cursor, data, start, end); err != nil {
			return err
		}
	}
	return nil
}

// writeRange writes the chunk's bytes from start to end. data begins at the extent's offset.
func (d *diskTask) writeRange(cursor *localfs.Cursor, data []byte, start, end int) error {
	var oldCursor *localfs.Cursor
	if d.writer.old != nil {
		oldCursor = localfs.NewCursor(d.writer.old.parent)
		defer oldCursor.Close()
	}
	writtenBytes := 0
	for _, s := range d.spans {
		from, to := max(start, s.chunkOffset), min(end, s.chunkOffset+s.length)
		if from >= to {
			continue
		}
		// An interrupted download saves one copy of its blocks, but not every repetition.
		if ctx := d.writer.window.Context; writtenBytes >= chunk.MaxSize && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		part := data[from-d.Offset : to-d.Offset]
		if s.file.isComparable && int64(len(part)) == s.file.size && d.writer.keepIfEqual(oldCursor, s.file, part) {
			d.writer.addProgress(s.file.size)
			continue
		}
		if err := s.file.writeAt(cursor, part, s.fileOffset+int64(from-s.chunkOffset)); err == nil {
			d.writer.addWrittenBytes(s.file, int64(len(part)))
		} else if err := d.writer.skipOrFail(err, s.file); err != nil {
			return err
		}
		writtenBytes = min(writtenBytes+len(part), chunk.MaxSize)
	}
	return nil
}
