package node

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

// evidenceTimeout bounds isSaved, while a writer waits for the answer to its STORE.
const evidenceTimeout = 8 * time.Second

// isSaved decides whether a revoked publisher's chunk was saved before the revocation. Voters take no
// mark from a revoked publisher and never deny a saved chunk, so their denial is final. Otherwise a
// holder has to serve the chunk now, which also works while the voters are down.
func (n *Node) isSaved(ctx context.Context, key chunk.Key, size int) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	fetched := n.downloader.StartFetch(ctx, download.Request{Key: key, Size: size, Length: min(size, chunk.BlockSize)})
	if isMarked, err := n.findMark(ctx, key); err == nil && !isMarked {
		return false, nil
	}
	result := <-fetched
	return result.Err == nil, result.Err
}
