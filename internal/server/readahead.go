package server

import (
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxReadAheadCount = 4
	minReadAheadSize  = 8 * chunk.BlockSize
	// readAheadLifetime starts again with each use.
	readAheadLifetime = 3 * time.Second
)

// readAhead keeps whole chunks in memory for readers that depend on a stalling disk. Range by range
// they would wait out every stall; this way they wait for one.
type readAhead struct {
	mu     sync.Mutex
	chunks map[chunk.Key]*bufferedChunk
}

// bufferedChunk is a ChunkReader of verified bytes. Its expiry is nil while it is being read.
type bufferedChunk struct {
	data, hashes []byte
	expiry       *time.Timer
}

func (b *bufferedChunk) ReadBlocks(_ chunk.Key, first, count int, buffer []byte) ([]byte, error) {
	return append(buffer, b.data[first*chunk.BlockSize:min((first+count)*chunk.BlockSize, len(b.data))]...), nil
}

func (b *bufferedChunk) ReadHashes(chunk.Key) ([]byte, error) { return b.hashes, nil }

// avoidStalledDisk returns where to read a chunk of size bytes without waiting for a stalled disk,
// or nil if that is impossible.
func (s *Server) avoidStalledDisk(request *rpc.Request, get *wire.Get, reader ChunkReader, size int) ChunkReader {
	if buffered := s.readAhead.find(get.Key); buffered != nil {
		return buffered
	}
	if _, isInMemory := reader.(*hotkey.PartialCopy); isInMemory || s.stalledReadCount.Load() == 0 {
		return reader
	}
	if !get.Deferrable && get.BlockCount > 0 && size >= minReadAheadSize && s.readAhead.reserve(get.Key) {
		request.Go(func() { s.readAhead.load(reader, get.Key, size) })
	}
	return nil
}

// find returns the chunk if it is in memory, or nil.
func (r *readAhead) find(key chunk.Key) *bufferedChunk {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.chunks[key]
	if b == nil || b.expiry == nil || !b.expiry.Stop() {
		return nil
	}
	b.expiry.Reset(readAheadLifetime)
	return b
}

// reserve reports whether the caller must now call load.
func (r *readAhead) reserve(key chunk.Key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.chunks[key] != nil || len(r.chunks) >= maxReadAheadCount {
		return false
	}
	if r.chunks == nil {
		r.chunks = make(map[chunk.Key]*bufferedChunk)
	}
	r.chunks[key] = new(bufferedChunk)
	return true
}

// load reads a reserved chunk. An error is left for the next read of a range to meet and report.
func (r *readAhead) load(reader ChunkReader, key chunk.Key, size int) {
	remove := func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.chunks, key)
	}
	data, dataErr := reader.ReadBlocks(key, 0, chunk.CountBlocks(size), nil)
	hashes, hashesErr := reader.ReadHashes(key)
	if dataErr != nil || hashesErr != nil {
		remove()
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chunks[key] = &bufferedChunk{data: data, hashes: hashes, expiry: time.AfterFunc(readAheadLifetime, remove)}
}
