package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWriteSize is what a reader writes between two checks of the takedowns.
	maxWriteSize = 256 << 10
	// trimInterval is how often a reader compares its read-ahead with its rate while nobody calls it.
	trimInterval = time.Second
	// streamIdleTimeout is how long a reader that is not read keeps its read-ahead pinned.
	streamIdleTimeout = 10 * time.Second
)

// Reader reads one file, and returns only verified bytes. ReadAt is safe for concurrent use; the
// other methods are not. Cancel the context to interrupt a call.
type Reader struct {
	resolver *Resolver
	item     Item
	ctx      context.Context
	cancel   context.CancelCauseFunc
	offset   int64

	isTrimScheduled atomic.Bool
	// isWriting is set during CopyTo.
	isWriting atomic.Bool

	mutex  sync.Mutex // Guards the fields below against trimStream.
	plan   readPlan
	stream *stream // nil until the first read after a seek or an error.
	readAt time.Time
}

// Open returns a reader of item, which fetches nothing until it is read.
func (r *Resolver) Open(ctx context.Context, item Item) (*Reader, error) {
	if item.IsDirectory() {
		return nil, fmt.Errorf("%s %w", path.Join(item.Root.CID.String(), item.Path()), ErrIsDirectory)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return &Reader{resolver: r, item: item, ctx: ctx, cancel: cancel}, nil
}

// OpenForTransfers is Open for a file, and for a caller that calls neither ReadAt nor, during another call, Close.
// It saves the context that those need.
func (r *Resolver) OpenForTransfers(ctx context.Context, item Item) *Reader {
	return &Reader{resolver: r, item: item, ctx: ctx, cancel: func(error) {}}
}

// Size returns the file's size in bytes.
func (r *Reader) Size() int64 { return r.item.Content.Size }

// SetReadAheadLimit says that the caller expects to read up to offset end and no further, as for an
// HTTP range. Reading further still works.
func (r *Reader) SetReadAheadLimit(end int64) {
	r.mutex.Lock()
	defer r.unlock()
	r.plan.declaredEnd = min(end, r.Size())
}

// StartTransfer seeks to offset, and starts to fetch length bytes for a remote client. The file must have them, and at
// least one. isTentative says that the client may well stop early, as a media player does.
func (r *Reader) StartTransfer(offset, length int64, isTentative bool) error {
	return r.startTransfer(offset, length, isTentative, false)
}

func (r *Reader) startTransfer(offset, length int64, isTentative, hasReservation bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.offset = offset
	r.plan = readPlan{declaredEnd: offset + length, isTentative: isTentative, isRemote: true}
	r.stopStreamLocked()
	r.stream = r.resolver.newStream(r.item, r.offset)
	r.stream.hasReservation = hasReservation
	defer r.stream.releaseReservation()
	return maskEOF(r.stream.ensureFilled(r.ctx, r.plan))
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, maskEOF(context.Cause(r.ctx))
	}
	taken, err := r.take(len(buffer), len(buffer))
	if err != nil {
		return 0, err
	}
	defer r.resolver.memory.unpin(taken.segment)
	return copy(buffer, taken.getData()), nil
}

// take consumes 1 to maxLength bytes. The caller must unpin them.
func (r *Reader) take(maxLength, readSize int) (pinnedRange, error) {
	switch {
	case r.ctx.Err() != nil:
		return pinnedRange{}, maskEOF(context.Cause(r.ctx))
	case r.offset >= r.Size():
		return pinnedRange{}, io.EOF
	}
	r.mutex.Lock()
	if r.stream == nil {
		r.stream = r.resolver.newStream(r.item, r.offset)
	}
	r.plan.readSize = readSize
	taken, err := r.stream.take(r.ctx, maxLength, r.plan)
	r.offset += int64(taken.Length)
	r.readAt = time.Now()
	if err != nil || r.finishIfCompleteLocked() {
		r.stopStreamLocked()
	}
	r.unlock()
	return taken, maskEOF(err)
}

// finishIfCompleteLocked reports whether the stream has reached the end of the file or of a transfer, and records
// the read for the detection of traversals.
func (r *Reader) finishIfCompleteLocked() bool {
	s := r.stream
	switch {
	case r.offset == r.Size() && s.start == 0:
		r.resolver.recordWholeRead(r.ctx, r.item, s.waitTime)
	case r.offset == r.plan.declaredEnd && r.plan.isRemote:
		r.resolver.recordTransfer(r.ctx, r.item, interval{start: s.start, end: r.offset}, s.waitTime)
	default:
		return r.offset == r.Size()
	}
	return true
}

// WriteTo implements io.WriterTo.
func (r *Reader) WriteTo(output io.Writer) (int64, error) {
	if r.plan.declaredEnd <= r.offset {
		r.SetReadAheadLimit(r.Size())
	}
	if r.ctx.Err() != nil {
		return 0, maskEOF(context.Cause(r.ctx))
	}
	return r.CopyTo(output, r.Size()-r.offset)
}

// CopyTo writes the next length bytes, which the file must have, straight from the cache.
func (r *Reader) CopyTo(output io.Writer, length int64) (count int64, _ error) {
	r.isWriting.Store(true)
	defer r.isWriting.Store(false)
	for start := r.offset; count < length; {
		taken, err := r.take(int(min(length-count, maxWriteSize)), 0)
		if err != nil {
			return count, err
		}
		writtenCount, err := r.writeAndUnpin(output, taken)
		count += int64(writtenCount)
		if err == nil && writtenCount < taken.Length {
			err = io.ErrShortWrite
		}
		if err != nil {
			r.setOffset(start + count) // Bytes that output did not accept remain unread.
			return count, err
		}
	}
	return count, nil
}

func (r *Reader) writeAndUnpin(output io.Writer, taken pinnedRange) (int, error) {
	defer r.resolver.memory.unpin(taken.segment)
	return output.Write(taken.getData())
}

// maskEOF keeps a failure whose cause is io.EOF from being taken for the end of a file or directory.
func maskEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, err.Error())
	}
	return err
}

// unlock schedules a trim only afterwards, because trimStream gives up while the mutex is held.
func (r *Reader) unlock() {
	hasStream := r.stream != nil
	r.mutex.Unlock()
	if hasStream {
		r.scheduleTrim()
	}
}

func (r *Reader) scheduleTrim() {
	if !r.isTrimScheduled.Swap(true) {
		time.AfterFunc(trimInterval, r.trimStream)
	}
}

// trimStream releases the read-ahead that a reader which has slowed down or stopped does not need.
func (r *Reader) trimStream() {
	r.isTrimScheduled.Store(false)
	if !r.mutex.TryLock() {
		return // The call that holds the mutex schedules the next trim.
	}
	defer r.mutex.Unlock()
	s, isIdle := r.stream, time.Since(r.readAt) >= streamIdleTimeout
	switch {
	case s == nil:
		return
	case isIdle && !r.isWriting.Load():
		s.release()
		return
	case isIdle || r.resolver.memory.isUnderPressure():
		// A slow output blocks for long, and then needs the next ranges.
		s.trim(max(2*s.computeDemand(new(s.measureRate(time.Now())), r.plan), firstRangeSize))
	}
	r.scheduleTrim()
}

func (r *Reader) stopStreamLocked() {
	if r.stream != nil {
		r.stream.release()
		r.stream = nil
	}
}

// Seek implements io.Seeker. It fetches nothing.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.Size()
	default:
		return 0, fmt.Errorf("seek with whence %d: %w", whence, fs.ErrInvalid)
	}
	if offset < 0 {
		return 0, fmt.Errorf("seek to offset %d: %w", offset, fs.ErrInvalid)
	}
	r.setOffset(offset)
	return offset, nil
}

// setOffset keeps the read-ahead if offset is within it.
func (r *Reader) setOffset(offset int64) {
	r.mutex.Lock()
	defer r.unlock()
	if r.stream != nil && r.offset <= offset && offset <= r.stream.next {
		r.stream.advance(offset - r.offset)
		r.readAt = time.Now()
	} else {
		r.stopStreamLocked()
	}
	r.offset = offset
}

// ReadAt implements io.ReaderAt. It fetches only the blocks that it needs, unless it continues
// earlier calls in sequence.
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, waitTime, err := r.readRange(buffer, offset)
	if count > 0 && (err == nil || errors.Is(err, io.EOF)) {
		r.resolver.recordRangeRead(r.ctx, r.item, interval{start: offset, end: offset + int64(count)}, waitTime)
	}
	return count, err
}

// PeekAt is ReadAt for bytes that are no part of a traversal.
func (r *Reader) PeekAt(buffer []byte, offset int64) (int, error) {
	count, _, err := r.readRange(buffer, offset)
	return count, err
}

func (r *Reader) readRange(buffer []byte, offset int64) (count int, waitTime time.Duration, _ error) {
	if offset < 0 {
		return 0, 0, fmt.Errorf("read at offset %d: %w", offset, fs.ErrInvalid)
	}
	if r.ctx.Err() != nil {
		return 0, 0, maskEOF(context.Cause(r.ctx))
	}
	end := offset + min(int64(len(buffer)), max(r.Size()-offset, 0))
	s := r.resolver.newStream(r.item, offset)
	defer s.release()
	for s.offset < end {
		readCount, err := s.read(r.ctx, buffer[count:], readPlan{declaredEnd: end})
		count += readCount
		if err != nil {
			return count, 0, maskEOF(err)
		}
	}
	if count < len(buffer) {
		return count, s.waitTime, io.EOF
	}
	return count, s.waitTime, nil
}

// Close cancels the fetches that no other reader needs. Later reads fail with fs.ErrClosed.
func (r *Reader) Close() error {
	r.cancel(fs.ErrClosed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopStreamLocked()
	return nil
}
