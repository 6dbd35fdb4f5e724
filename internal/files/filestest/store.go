// Package filestest provides an in-memory files.Fetcher and ingest.Saver, and local trees, for tests.
package filestest

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Hook holds a callback of function type F. A test can replace it while other goroutines call it, as a
// canceled read-ahead does after its reader has closed. The zero value holds nil.
type Hook[F any] struct {
	mutex    sync.Mutex
	callback F
}

// Set replaces the callback. Calls of the previous one may still be running.
func (h *Hook[F]) Set(callback F) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.callback = callback
}

// Get returns the callback, or nil.
func (h *Hook[F]) Get() F {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.callback
}

// Store holds chunks in memory. The zero value is ready to use.
type Store struct {
	// BeforeFetch and BeforeSave, if set, run concurrently before each operation, and can delay
	// or fail it.
	BeforeFetch Hook[func(context.Context, download.Request) error]
	BeforeSave  Hook[func(context.Context, chunk.Key) error]
	// BeforeBlock, if set, is like BeforeFetch for each block that a fetch transfers.
	BeforeBlock Hook[func(ctx context.Context, key chunk.Key, index int) error]
	// IsDamaged, if set, selects the blocks that no holder has. A fetch transfers all others, calls
	// Request.OnMissing and times out.
	IsDamaged Hook[func(key chunk.Key, index int) bool]
	// BlockCount is the number of blocks that fetches have transferred.
	BlockCount atomic.Int64

	mutex    sync.Mutex
	chunks   map[chunk.Key][]byte
	requests []download.Request
}

// Add stores data without calling BeforeSave.
func (s *Store) Add(data []byte) chunk.Key {
	key := chunk.Sum(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.chunks == nil {
		s.chunks = make(map[chunk.Key][]byte)
	}
	s.chunks[key] = bytes.Clone(data)
	return key
}

// Remove deletes a chunk.
func (s *Store) Remove(key chunk.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.chunks, key)
}

// Get returns a stored chunk, which must not be modified.
func (s *Store) Get(key chunk.Key) ([]byte, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, ok := s.chunks[key]
	return data, ok
}

// TakeRequests returns the fetches that have started since the last call.
func (s *Store) TakeRequests() []download.Request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requests := slices.Clone(s.requests)
	s.requests = nil
	return requests
}

// SaveChunk implements ingest.Saver. Its results have no receipts.
func (s *Store) SaveChunk(ctx context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	if beforeSave := s.BeforeSave.Get(); beforeSave != nil {
		if err := beforeSave(ctx, chunk.Sum(data)); err != nil {
			return upload.Result{}, err
		}
	}
	return upload.Result{Key: s.Add(data), Size: len(data)}, nil
}

// FindParityLists implements files.ParityFinder.
func (s *Store) FindParityLists(_ context.Context, query parity.Query) (found []parity.Ref, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, data := range s.chunks {
		if ref := (parity.Ref{Key: key, Size: len(data)}); query.Accepts(ref) {
			found = append(found, ref)
		}
	}
	slices.SortFunc(found, func(a, b parity.Ref) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return found, nil
}

// StartFetch implements files.Fetcher.
func (s *Store) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	recorded := request
	recorded.Buffer = nil
	s.mutex.Lock()
	s.requests = append(s.requests, recorded)
	s.mutex.Unlock()
	results := make(chan download.Result, 1)
	go func() {
		data, err := s.fetch(ctx, request)
		whole, _ := s.Get(request.Key)
		trace := download.Trace{ChunkSize: len(whole)}
		if request.NeedsHashes {
			_, trace.Hashes = chunk.HashBlocks(whole)
		}
		results <- download.Result{Data: data, Err: err, Trace: trace}
	}()
	return results
}

func (s *Store) fetch(ctx context.Context, request download.Request) ([]byte, error) {
	if beforeFetch := s.BeforeFetch.Get(); beforeFetch != nil {
		if err := beforeFetch(ctx, request); err != nil {
			return nil, err
		}
	}
	data, ok := s.Get(request.Key)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case !ok:
		return nil, download.ErrNotFound
	case request.Size != download.UnknownSize && request.Size != len(data):
		return nil, download.ErrWrongSize
	}
	return s.transferBlocks(ctx, request, data)
}

// transferBlocks uses the request's buffer and callback as the downloader does.
func (s *Store) transferBlocks(ctx context.Context, request download.Request, data []byte) ([]byte, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	offset, end := request.GetRange(len(data))
	firstIndex := offset / chunk.BlockSize
	source := data[firstIndex*chunk.BlockSize : min(chunk.CountBlocks(end)*chunk.BlockSize, len(data))]
	buffer := slices.Grow(request.Buffer[:0], len(source))[:len(source)]
	isIncomplete := false
	for start := 0; start < len(source); start += chunk.BlockSize {
		index := firstIndex + start/chunk.BlockSize
		block := buffer[start:min(start+chunk.BlockSize, len(source))]
		if request.IsResumed && bytes.HasPrefix(source[start:], block) {
			continue
		}
		if isDamaged := s.IsDamaged.Get(); isDamaged != nil && isDamaged(request.Key, index) {
			isIncomplete = true
			continue
		}
		if beforeBlock := s.BeforeBlock.Get(); beforeBlock != nil {
			if err := beforeBlock(ctx, request.Key, index); err != nil {
				return nil, err
			}
		}
		copy(block, source[start:])
		s.BlockCount.Add(1)
		if request.OnBlock != nil {
			request.OnBlock(download.Block{ChunkSize: len(data), Index: index, Data: block})
		}
	}
	if isIncomplete {
		return nil, waitForTimeout(ctx, request)
	}
	return buffer[offset%chunk.BlockSize:][:end-offset], nil
}

func waitForTimeout(ctx context.Context, request download.Request) error {
	if request.OnMissing != nil {
		request.OnMissing()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(cmp.Or(request.Timeout, download.DefaultTimeout)):
		return download.ErrTimeout
	}
}
