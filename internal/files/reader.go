package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
)

const (
	// firstPieceSize is fetched by itself after a seek, so that the first bytes do not wait for a
	// whole chunk.
	firstPieceSize = 256 << 10
	// minReadAhead applies after a seek. The read-ahead then grows with the bytes that were read
	// in sequence, so a reader that soon seeks again wastes little.
	minReadAhead = 2 * chunk.MaxSize
	// maxConcurrentRanges bounds the chunks that one ReadAt call fetches at once.
	maxConcurrentRanges = windowSize / chunk.MaxSize
)

// Reader reads one file, and returns only verified bytes. ReadAt is safe for concurrent use; the
// other methods are not. Cancel the context to interrupt a call.
type Reader struct {
	resolver *Resolver
	item     Item
	ctx      context.Context
	cancel   context.CancelCauseFunc

	offset         int64
	readAheadLimit int64
	stream         *stream // nil until the first read after a seek or an error.
}

// stream is the read-ahead from one starting offset.
type stream struct {
	id          uint64
	ctx         context.Context
	cancel      context.CancelFunc
	start, next int64   // next is the first offset that has not been requested.
	pieces      []piece // In flight, in order.
	data        []byte  // The unread bytes of the current piece.
	buffer      []byte  // Backs data, if it came from the pool.
}

type piece struct {
	wait   func() ([]byte, error)
	buffer []byte
}

// Open returns a reader of item, which fetches nothing until it is read.
func (r *Resolver) Open(ctx context.Context, item Item) (*Reader, error) {
	if item.IsDirectory() {
		return nil, fmt.Errorf("%s %w", path.Join(item.Root.CID.String(), item.Path()), ErrIsDirectory)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return &Reader{resolver: r, item: item, ctx: ctx, cancel: cancel, readAheadLimit: item.Content.Size}, nil
}

// Size returns the file's size in bytes.
func (r *Reader) Size() int64 { return r.item.Content.Size }

// SetReadAheadLimit says that the caller expects to read only up to offset end, as for an HTTP
// range. Reading further still works.
func (r *Reader) SetReadAheadLimit(end int64) { r.readAheadLimit = min(end, r.Size()) }

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, maskEOF(context.Cause(r.ctx))
	}
	data, err := r.peek()
	count := copy(buffer, data)
	r.advance(count)
	return count, err
}

// WriteTo implements io.WriterTo, without copying.
func (r *Reader) WriteTo(output io.Writer) (int64, error) {
	start := r.offset
	for {
		data, err := r.peek()
		if errors.Is(err, io.EOF) {
			return r.offset - start, nil
		}
		if err == nil {
			var count int
			count, err = output.Write(data)
			r.advance(count)
		}
		if err != nil {
			return r.offset - start, err
		}
	}
}

func (r *Reader) advance(count int) {
	if count > 0 {
		r.stream.data = r.stream.data[count:]
		r.offset += int64(count)
	}
}

// peek returns at least one byte at the current offset, or an error.
func (r *Reader) peek() ([]byte, error) {
	switch {
	case r.ctx.Err() != nil:
		return nil, maskEOF(context.Cause(r.ctx))
	case r.offset >= r.Size():
		return nil, io.EOF
	case r.stream == nil:
		r.stream = &stream{id: generateStreamID(), start: r.offset, next: r.offset}
		r.stream.ctx, r.stream.cancel = context.WithCancel(r.ctx)
	}
	s := r.stream
	if len(s.data) > 0 {
		return s.data, nil
	}
	chunkbuffer.Release(s.buffer)
	s.buffer = nil
	// A failure to read ahead is reported when the reader reaches that offset.
	err := r.readAhead()
	if len(s.pieces) > 0 {
		s.buffer = s.pieces[0].buffer
		s.data, err = s.pieces[0].wait()
		s.pieces = s.pieces[1:]
	}
	if err != nil {
		r.stopStream()
		return nil, maskEOF(err)
	}
	return s.data, nil
}

// maskEOF keeps a failure whose cause is io.EOF from being taken for the end of a file or directory.
func maskEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, err.Error())
	}
	return err
}

func (r *Reader) readAhead() error {
	s := r.stream
	if r.offset >= r.readAheadLimit {
		r.readAheadLimit = r.Size()
	}
	end := min(r.readAheadLimit, r.offset+min(minReadAhead+2*(r.offset-s.start), windowSize))
	for s.next < end && len(s.pieces) < maxConcurrentRanges {
		e, err := r.resolver.findExtent(s.ctx, r.item.Content, s.next)
		if err != nil {
			return err
		}
		e.length = int(min(int64(e.length), r.readAheadLimit-s.next))
		if s.next == s.start && e.length > 4*firstPieceSize {
			e.length = firstPieceSize
		}
		s.next += int64(e.length)
		if !r.item.Content.Link.CID.IsManifest {
			// The chunk can be a cached root, or a pack that other files share.
			s.pieces = append(s.pieces, piece{wait: r.resolver.startRangeRead(s.ctx, e)})
			continue
		}
		request := e.buildRequest()
		request.Stream = s.id
		if chunkbuffer.IsPooled(e.length) {
			request.Buffer = chunkbuffer.Acquire(request.Size)
		}
		s.pieces = append(s.pieces, piece{wait: r.resolver.startFetch(s.ctx, request), buffer: request.Buffer})
	}
	return nil
}

// stopStream cancels the read-ahead. The buffers of pieces in flight can still be written, so they
// are left to the garbage collector.
func (r *Reader) stopStream() {
	if r.stream != nil {
		r.stream.cancel()
		chunkbuffer.Release(r.stream.buffer)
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
	if distance := offset - r.offset; r.stream != nil && distance >= 0 && distance <= int64(len(r.stream.data)) {
		r.advance(int(distance))
	} else {
		r.stopStream()
	}
	r.offset = offset
	return offset, nil
}

// ReadAt implements io.ReaderAt. It fetches only the blocks that it needs, until repeated reads
// make it worth caching their chunk.
func (r *Reader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at offset %d: %w", offset, fs.ErrInvalid)
	}
	if r.ctx.Err() != nil {
		return 0, maskEOF(context.Cause(r.ctx))
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	length := int(min(int64(len(buffer)), max(r.Size()-offset, 0)))
	var waits []func() ([]byte, error)
	for requested := 0; count < length; waits = waits[1:] {
		for requested < length && len(waits) < maxConcurrentRanges {
			e, err := r.resolver.findExtent(ctx, r.item.Content, offset+int64(requested))
			if err != nil {
				return count, maskEOF(err)
			}
			e.length = min(e.length, length-requested)
			requested += e.length
			waits = append(waits, r.resolver.startRangeRead(ctx, e))
		}
		data, err := waits[0]()
		if err != nil {
			return count, maskEOF(err)
		}
		count += copy(buffer[count:], data)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// Close cancels the fetches in flight. Later reads fail with fs.ErrClosed.
func (r *Reader) Close() error {
	r.stopStream()
	r.cancel(fs.ErrClosed)
	return nil
}
