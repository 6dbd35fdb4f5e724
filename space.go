package lumen

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/parity"
)

// probeTimeout is how long a chunk may take to show that it is already stored.
const probeTimeout = 5 * time.Second

// checkSpace refuses an upload of size bytes that cannot fit, because the chunks that it would leave
// behind are permanent. It returns files.ErrSkipParity if only the content fits.
func (c *Client) checkSpace(ctx context.Context, input source, options PutOptions, size int64) error {
	// Any other error leaves the question open.
	isRefused := func(size int64) bool { return errors.Is(c.backend.CheckSpace(ctx, size), ErrRefused) }
	if !isRefused(size + parity.EstimateSize(size)) {
		return nil
	}
	// Repeated chunks, and those of an earlier attempt, need no space.
	counter := &newChunkCounter{fetcher: c.backend}
	var newContentBytes int64
	_, err := input(ctx, counter, files.PutOptions{
		Publisher: options.Publisher, Network: c.network.ID, Memory: c.memory, Selection: options.getSelection(), OmitParity: options.OmitParity,
		OnChunk: func(counted SavedChunk) { newContentBytes += int64(counted.Size) },
	})
	if err != nil || !isRefused(counter.newBytes.Load()) {
		return err
	}
	if err := c.backend.CheckSpace(ctx, newContentBytes); errors.Is(err, ErrRefused) {
		return fmt.Errorf("%w, and nothing was sent: %w", ErrRefused, err)
	}
	return files.ErrSkipParity
}

// newChunkCounter is a files.Saver that only measures the chunks that the network lacks.
type newChunkCounter struct {
	fetcher  files.Fetcher
	newBytes atomic.Int64
}

// SaveChunk returns a Size of 0 for a chunk that is stored.
func (n *newChunkCounter) SaveChunk(ctx context.Context, data []byte, _ *Publisher) (SavedChunk, error) {
	request := download.Request{Key: chunk.Sum(data), Size: len(data), Length: min(len(data), 1), Timeout: probeTimeout}
	if result := <-n.fetcher.StartFetch(ctx, request); result.Err == nil {
		return SavedChunk{}, nil
	}
	n.newBytes.Add(int64(len(data)))
	return SavedChunk{Size: len(data)}, nil
}
