package source

import (
	"bytes"
	"context"
	"io"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
)

// RunInterruptibly returns when ctx ends, even if run is blocked, as on a pipe or a hung mount.
func RunInterruptibly[Result any](ctx context.Context, run func() (Result, error)) (Result, error) {
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = run()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		return *new(Result), context.Cause(ctx)
	}
}

// ReadChunk reads chunk.MaxSize bytes, or fewer at the end of the input.
func ReadChunk(ctx context.Context, reader io.Reader) ([]byte, error) {
	// A short or idle input does not occupy a whole chunk's buffer.
	const prefixSize = 64 << 10
	prefix := make([]byte, prefixSize)
	size, isEnd, err := fillBuffer(ctx, reader, prefix)
	if err != nil || isEnd {
		return prefix[:size], err
	}
	buffer := chunkbuffer.Acquire(chunk.MaxSize)
	copy(buffer, prefix)
	size, _, err = fillBuffer(ctx, reader, buffer[prefixSize:])
	if err != nil || prefixSize+size == len(buffer) {
		return buffer, err
	}
	defer chunkbuffer.Release(buffer)
	return bytes.Clone(buffer[:prefixSize+size]), nil
}

// fillBuffer reads until buffer is full or the input ends. Only io.EOF itself is the end. A wrapped
// one and io.ErrUnexpectedEOF are errors, so truncated input is never published.
func fillBuffer(ctx context.Context, reader io.Reader, buffer []byte) (size int, isEnd bool, err error) {
	for size < len(buffer) && ctx.Err() == nil {
		count, err := reader.Read(buffer[size:])
		size += count
		if err == io.EOF {
			return size, true, nil
		}
		if err != nil {
			return 0, false, err
		}
	}
	return size, false, context.Cause(ctx)
}
