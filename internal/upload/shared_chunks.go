package upload

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxForwardBytes bounds the stored chunks that are in memory for FORWARD.
const maxForwardBytes = 8 * chunk.MaxSize

// sharedChunkKey includes the authorization, so that one request's check never passes for another's.
type sharedChunkKey struct {
	key           chunk.Key
	authorization string
}

type sharedChunk struct {
	key          sharedChunkKey
	releaseBytes func()
	userCount    int
	// loaded is closed once data and err are set.
	loaded chan struct{}
	data   []byte
	err    error
}

// sharedChunks reads a chunk once for all of its concurrent copies.
type sharedChunks struct {
	read func(*wire.Store) ([]byte, error)
	gate *rpc.Gate

	mutex   sync.Mutex
	entries map[sharedChunkKey]*sharedChunk
}

// openChunk returns the Body and Release of a stored chunk.
func (c *sharedChunks) openChunk(caller identity.NodeID, request *wire.Store) (transport.Message, *wire.Reject) {
	shared := c.acquireChunk(caller, request)
	if shared == nil {
		return transport.Message{}, wire.NewBusy(forwardRetryAfter)
	}
	if <-shared.loaded; shared.err != nil {
		c.releaseChunk(shared)
		return transport.Message{}, wire.NewBusy(maxForwardBacklog)
	}
	return transport.Message{Body: shared.data, Release: func() { c.releaseChunk(shared) }}, nil
}

// acquireChunk returns nil if there is no room for another chunk.
func (c *sharedChunks) acquireChunk(caller identity.NodeID, request *wire.Store) *sharedChunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := sharedChunkKey{request.Key, string(request.Authorization)}
	shared := c.entries[key]
	if shared == nil {
		releaseBytes := c.gate.Acquire(caller, chunk.MaxSize)
		if releaseBytes == nil {
			return nil
		}
		shared = &sharedChunk{key: key, releaseBytes: releaseBytes, loaded: make(chan struct{})}
		go func() {
			defer close(shared.loaded)
			shared.data, shared.err = c.read(request)
		}()
		c.entries[key] = shared
	}
	shared.userCount++
	return shared
}

// releaseChunk must follow the closing of shared.loaded.
func (c *sharedChunks) releaseChunk(shared *sharedChunk) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if shared.userCount--; shared.userCount == 0 {
		delete(c.entries, shared.key)
		chunkbuffer.Release(shared.data)
		shared.releaseBytes()
	}
}
