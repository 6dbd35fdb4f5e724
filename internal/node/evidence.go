package node

import (
	"context"
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// evidenceTimeout bounds each step of isSaved, while a writer waits for the answer to its STORE.
const evidenceTimeout = 4 * time.Second

// isSaved decides whether a revoked publisher's chunk was saved before the revocation.
func (n *Node) isSaved(ctx context.Context, key chunk.Key, size int) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	result := <-n.downloader.StartFetch(ctx, download.Request{Key: key, Size: size, Length: min(size, chunk.BlockSize)})
	if errors.Is(result.Err, download.ErrNotFound) {
		return false, nil
	}
	return result.Err == nil, result.Err
}
