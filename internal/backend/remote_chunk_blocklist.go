package backend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// methodBlockedChunks replaces methodBlocked once that fails with takedown.ErrKeysRequired.
const methodBlockedChunks = "blocked_chunks"

// maxRemoteKeyCount bounds the keys of one call, and the answers that a client keeps for remoteBlocklistTTL.
const maxRemoteKeyCount = 4096

// fetchBlockedChunks is GetBlocked for a node that has too many takedowns to send them all.
func (b Remote) fetchBlockedChunks(ctx context.Context, keys []chunk.Key) (blocked []takedown.Ranges, _ error) {
	if len(keys) == 0 {
		return nil, takedown.ErrKeysRequired
	}
	if sets, isFound := b.blocklist.findChunk(keys[0]); isFound && len(keys) == 1 {
		return sets, nil
	}
	for part := range slices.Chunk(keys, maxRemoteKeyCount) {
		sets, err := Call[[]takedown.Ranges](ctx, b.Client, methodBlockedChunks, part, nil)
		switch {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		// The caller repeats a timeout, so that a download outlasts a restart of the node.
		case errors.Is(err, takedown.ErrArriving), errors.Is(err, control.ErrNoNode):
			return nil, fmt.Errorf("%w: %w", download.ErrTimeout, err)
		case err != nil:
			return nil, err
		}
		b.blocklist.addChunks(part, sets)
		blocked = append(blocked, sets...)
	}
	return blocked, nil
}

func (l *remoteBlocklist) findChunk(key chunk.Key) (sets []takedown.Ranges, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sets, isFound = l.setsByKey[key]
	return sets, isFound && time.Now().Before(l.expiryTime)
}

// addChunks keeps an answer until the next refresh of l.current.
func (l *remoteBlocklist) addChunks(keys []chunk.Key, sets []takedown.Ranges) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.setsByKey == nil || len(l.setsByKey) >= maxRemoteKeyCount {
		l.setsByKey = make(map[chunk.Key][]takedown.Ranges)
	}
	for _, key := range keys {
		l.setsByKey[key] = sets
	}
}
