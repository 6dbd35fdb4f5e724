package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"time"
)

const (
	// copyBufferSize is what WriteTo holds while its output blocks.
	copyBufferSize = 256 << 10
	// streamIdleTimeout is how long a reader that is not read keeps its read-ahead pinned.
	streamIdleTimeout = 10 * time.Second
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// Reader reads one file, and returns only verified bytes. ReadAt is safe for concurrent use; the
// other methods are not. Cancel the context to interrupt a call.
type Reader struct {
	resolver *Resolver
	item     Item
	ctx      context.Context
	cancel   context.CancelCauseFunc

	offset int64
	// declaredEnd is the offset up to which the caller has said that it will read.
	declaredEnd int64

	mutex     sync.Mutex // Guards stream against idleTimer.
	stream    *stream    // nil until the first read after a seek, an error or the idle timeout.
	idleTimer *time.Timer
}

// Open returns a reader of item, which fetches nothing until it is read.
func (r *Resolver) Open(ctx context.Context, item Item) (*Reader, error) {
	if item.IsDirectory() {
		return nil, fmt.Errorf("%s %w", path.Join(item.Root.CID.String(), item.Path()), ErrIsDirectory)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return &Reader{resolver: r, item: item, ctx: ctx, cancel: cancel}, nil
}

// Size returns the file's size in bytes.
func (r *Reader) Size() int64 { return r.item.Content.Size }

// SetReadAheadLimit says that the caller expects to read up to offset end and no further, as for an
// HTTP range. Reading further still works.
func (r *Reader) SetReadAheadLimit(end int64) { r.declaredEnd = min(end, r.Size()) }

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	switch {
	case r.ctx.Err() != nil || len(buffer) == 0:
		return 0, maskEOF(context.Cause(r.ctx))
	case r.offset >= r.Size():
		return 0, io.EOF
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stream == nil {
		r.stream = r.resolver.newStream(r.item, r.offset)
	}
	count, err := r.stream.read(r.ctx, buffer, r.declaredEnd)
	r.offset += int64(count)
	if r.stream.start == 0 && r.offset == r.Size() {
		r.resolver.recordWholeRead(r.ctx, r.item)
	}
	switch {
	case err != nil || r.offset == r.Size():
		r.stopStreamLocked()
	case r.idleTimer == nil:
		r.idleTimer = time.AfterFunc(streamIdleTimeout, r.stopIdleStream)
	default:
		r.idleTimer.Reset(streamIdleTimeout)
	}
	return count, maskEOF(err)
}

// WriteTo implements io.WriterTo.
func (r *Reader) WriteTo(output io.Writer) (int64, error) {
	if r.declaredEnd <= r.offset {
		r.declaredEnd = r.Size()
	}
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	start := r.offset
	// The wrappers hide WriteTo and ReadFrom, which would bypass the buffer.
	count, err := io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{r}, buffer[:])
	r.setOffset(start + count) // Bytes that output did not accept remain unread.
	return count, err
}

// maskEOF keeps a failure whose cause is io.EOF from being taken for the end of a file or directory.
func maskEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, err.Error())
	}
	return err
}

func (r *Reader) stopIdleStream() {
	// A Read that holds the mutex is waiting for data, and resets the timer when it returns.
	if r.mutex.TryLock() {
		defer r.mutex.Unlock()
		r.stopStreamLocked()
	}
}

func (r *Reader) stopStreamLocked() {
	if r.stream != nil {
		r.stream.close()
		r.stream = nil
	}
	if r.idleTimer != nil {
		r.idleTimer.Stop()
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
	defer r.mutex.Unlock()
	if r.stream != nil && r.offset <= offset && offset <= r.stream.next {
		r.stream.advance(offset - r.offset)
		r.idleTimer.Reset(streamIdleTimeout)
	} else {
		r.stopStreamLocked()
	}
	r.offset = offset
}

// ReadAt implements io.ReaderAt. It fetches only the blocks that it needs, unless it continues
// earlier calls in sequence.
func (r *Reader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at offset %d: %w", offset, fs.ErrInvalid)
	}
	if r.ctx.Err() != nil {
		return 0, maskEOF(context.Cause(r.ctx))
	}
	end := offset + min(int64(len(buffer)), max(r.Size()-offset, 0))
	s := r.resolver.newStream(r.item, offset)
	defer s.close()
	for s.offset < end {
		readCount, err := s.read(r.ctx, buffer[count:], end)
		count += readCount
		if err != nil {
			return count, maskEOF(err)
		}
	}
	if count > 0 {
		r.resolver.recordRangeRead(r.ctx, r.item, interval{start: offset, end: end})
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// Close cancels the fetches that no other reader needs. Later reads fail with fs.ErrClosed.
func (r *Reader) Close() error {
	r.cancel(fs.ErrClosed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopStreamLocked()
	return nil
}
