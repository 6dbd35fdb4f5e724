package server

import (
	"context"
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
	// arrivalTimeout is how long a FORWARD may precede its STORE, which another forwarder sends after
	// a handshake and possibly a loss.
	arrivalTimeout      = 1500 * time.Millisecond
	arrivalPollInterval = 25 * time.Millisecond
	// maxForwardedArrivals bounds the buffers that can outlive their share of the store gate.
	maxForwardedArrivals = 12
)

// OpenArrivingChunk returns the body of the STORE in progress that has the key and nonce of request,
// as a message with only Body, Source and Release set. isArriving is false if the chunk is already
// stored, request is unauthorized, or no such body is available within arrivalTimeout.
func (s *Server) OpenArrivingChunk(ctx context.Context, request *wire.Store) (body transport.Message, isArriving bool) {
	if s.authorize(request.Key, request.Authorization) != nil {
		return body, false
	}
	ctx, cancel := context.WithTimeout(ctx, arrivalTimeout)
	defer cancel()
	for {
		if _, isStored := s.Storage.Store.GetSize(request.Key); isStored {
			return body, false
		}
		if body, isArriving = s.arrivals.acquireBody(request); isArriving || !rpc.Sleep(ctx, arrivalPollInterval) {
			return body, isArriving
		}
	}
}

// arrivalKey includes the nonce, because the bytes are unverified: a false body must not corrupt the
// copies of another write.
type arrivalKey struct {
	key   chunk.Key
	nonce identity.Nonce
}

// arrival is the body of a STORE in progress.
type arrival struct {
	request        *transport.Request
	buffer         []byte
	referenceCount int
	isForwarded    bool
}

// arrivalTable lets FORWARD send a body while it arrives.
type arrivalTable struct {
	mutex          sync.Mutex
	entries        map[arrivalKey]*arrival
	forwardedCount int
}

// register opens the body of request. It replaces an earlier STORE of the same write, which the
// writer has hedged. unregister must be called after the response.
func (t *arrivalTable) register(request *rpc.Request, message *wire.Store) (unregister func()) {
	key, entry := arrivalKey{message.Key, message.Nonce}, &arrival{request: request.Request, buffer: request.OpenBody(), referenceCount: 1}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = make(map[arrivalKey]*arrival)
	}
	t.entries[key] = entry
	return func() {
		t.mutex.Lock()
		if t.entries[key] == entry {
			delete(t.entries, key)
		}
		t.mutex.Unlock()
		t.releaseBuffer(entry)
	}
}

func (t *arrivalTable) acquireBody(message *wire.Store) (body transport.Message, isAcquired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[arrivalKey{message.Key, message.Nonce}]
	if entry == nil || !entry.isForwarded && t.forwardedCount == maxForwardedArrivals {
		return body, false
	}
	if entry.referenceCount++; !entry.isForwarded {
		entry.isForwarded = true
		t.forwardedCount++
	}
	return transport.Message{Body: entry.buffer, Source: entry.request, Release: func() { t.releaseBuffer(entry) }}, true
}

func (t *arrivalTable) releaseBuffer(entry *arrival) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry.referenceCount--; entry.referenceCount > 0 {
		return
	}
	if chunkbuffer.Release(entry.buffer); entry.isForwarded {
		t.forwardedCount--
	}
}
