package upload

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxForwardBacklog is the uplink time, this copy included, from which a holder declines.
	maxForwardBacklog = 8 * time.Second
	// maxForwardBytes bounds the chunks in memory, and maxForwardCount the copies of them being sent.
	maxForwardBytes = 8 * chunk.MaxSize
	maxForwardCount = 32
)

// ServeForwarding registers the handler of FORWARD. readChunk returns a stored chunk if request
// is authorized, in a buffer that may be recycled.
func (u *Uploader) ServeForwarding(readChunk func(request *wire.Store) ([]byte, error)) {
	gate := rpc.NewGate(maxForwardCount, maxForwardCount*3/4)
	chunks := &sharedChunks{read: readChunk, gate: rpc.NewGate(maxForwardBytes, maxForwardBytes*3/4), entries: make(map[sharedChunkKey]*sharedChunk)}
	rpc.Handle(u.endpoint, func(request *rpc.Request, message *wire.Forward) {
		route := rpc.ImportContacts(message.Route, request.Session)
		if len(route) == 0 || len(route) > 2 || !route[len(route)-1].Address.IsValid() {
			request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("route of %d contacts does not end in an address that may be dialed", len(route))))
			return
		}
		target := route[0]
		if len(route) == 2 {
			target.Via = &route[1]
		}
		load := u.endpoint.Transport.GetLoad()
		if backlog := load.QueuedBytes[transport.ClassUpload] + chunk.MaxSize; load.UplinkRate > 0 && backlog > load.UplinkRate*int64(maxForwardBacklog/time.Second) {
			request.Reply(wire.NewBusy(maxForwardBacklog))
			return
		}
		release := gate.Acquire(request.Caller.ID, 1)
		if release == nil {
			request.Reply(wire.NewBusy(400 * time.Millisecond))
			return
		}
		request.Go(func() {
			defer release()
			shared := chunks.acquire(request.Caller.ID, &message.Store)
			if shared == nil {
				request.Reply(wire.NewBusy(400 * time.Millisecond))
				return
			}
			defer chunks.release(shared)
			request.ReplyWithin(forwardTimeout, func() wire.Message {
				if <-shared.loaded; shared.err != nil {
					return wire.NewBusy(maxForwardBacklog)
				}
				return describeForward(u.store(request.Context(), target, &message.Store, shared.data, transport.ClassUpload, storeObserver{}))
			})
		})
	})
}

// describeForward returns the answer to FORWARD, given the outcome of the STORE.
func describeForward(receipt identity.Receipt, err error) wire.Message {
	if err == nil {
		return &wire.Receipt{Receipt: receipt}
	}
	if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected && isTargetFailure(err) {
		return rejection
	}
	return wire.NewReject(wire.ReasonNoRoute, err)
}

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

	mu      sync.Mutex
	entries map[sharedChunkKey]*sharedChunk
}

// acquire returns nil if there is no room for another chunk.
func (c *sharedChunks) acquire(caller identity.NodeID, request *wire.Store) *sharedChunk {
	c.mu.Lock()
	defer c.mu.Unlock()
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

// release must follow the closing of shared.loaded.
func (c *sharedChunks) release(shared *sharedChunk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if shared.userCount--; shared.userCount == 0 {
		delete(c.entries, shared.key)
		chunkbuffer.Release(shared.data)
		shared.releaseBytes()
	}
}
