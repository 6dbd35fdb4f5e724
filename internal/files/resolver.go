package files

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// wholeChunkThreshold is the number of range reads after which a chunk is fetched whole and
// cached, so that reading many small files or ranges in sequence does not cost a round trip each.
const wholeChunkThreshold = 3

var errTooDeep = fmt.Errorf("%w: more than %d nested manifests", manifest.ErrInvalid, manifest.MaxDepth)

// Resolver reads files and directories, and caches their manifests. It is safe for concurrent use
// and holds nothing that needs closing.
type Resolver struct {
	fetcher Fetcher
	timeout time.Duration
	cache   chunkCache

	onChunkMutex sync.Mutex
	onChunk      func(download.Request, download.Trace)
}

// NewResolver returns a resolver whose fetches fail after timeout without progress. Zero selects
// download.DefaultTimeout.
func NewResolver(fetcher Fetcher, timeout time.Duration) *Resolver {
	return &Resolver{fetcher: fetcher, timeout: timeout}
}

// extent is a range of a raw chunk.
type extent struct {
	link           manifest.Link
	offset, length int
}

func (e extent) buildRequest() download.Request {
	request := download.Request{Key: e.link.CID.Key, Size: e.link.Size}
	if e.length != e.link.Size {
		request.Offset, request.Length = e.offset, e.length
	}
	return request
}

// generateStreamID returns a nonzero ID. It is random because several processes can share a node.
func generateStreamID() uint64 { return rand.Uint64() | 1 }

// startFetch starts request and returns a function that waits for its data.
func (r *Resolver) startFetch(ctx context.Context, request download.Request) func() ([]byte, error) {
	request.Timeout = r.timeout
	if request.Stream == 0 {
		// A stream of its own keeps a manifest or a small read from waiting behind bulk data.
		request.Stream = generateStreamID()
	}
	results := r.fetcher.StartFetch(ctx, request)
	return func() ([]byte, error) {
		result := <-results
		if r.onChunk != nil {
			r.onChunkMutex.Lock()
			r.onChunk(request, result.Trace)
			r.onChunkMutex.Unlock()
		}
		switch {
		case result.Err == nil:
			return result.Data, nil
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case errors.Is(result.Err, download.ErrWrongSize):
			return nil, newSizeError(request.Key, request.Size)
		}
		return nil, result.Err
	}
}

func newSizeError(key fmt.Stringer, size int) error {
	return fmt.Errorf("%w: chunk %s does not have the listed size of %d bytes", manifest.ErrInvalid, key, size)
}

// startLoad starts loading a whole chunk into the cache. link.Size can be download.UnknownSize.
func (r *Resolver) startLoad(ctx context.Context, link manifest.Link) *pendingLoad {
	return r.cache.start(ctx, link, func() (loadedChunk, error) {
		data, err := r.startFetch(ctx, download.Request{Key: link.CID.Key, Size: link.Size})()
		if err != nil || !link.CID.IsManifest {
			return loadedChunk{data: data, size: len(data)}, err
		}
		m, err := manifest.Decode(data)
		if err != nil {
			return loadedChunk{}, fmt.Errorf("%s: %w", link.CID, err)
		}
		return loadedChunk{manifest: m, size: len(data)}, nil
	})
}

func (r *Resolver) load(ctx context.Context, link manifest.Link) (loadedChunk, error) {
	if loaded, isFound := r.cache.findLoaded(link.CID); isFound && ctx.Err() == nil && (link.Size == download.UnknownSize || link.Size == loaded.size) {
		return loaded, nil
	}
	for ctx.Err() == nil {
		load := r.startLoad(ctx, link)
		select {
		case <-load.done:
		case <-ctx.Done():
			continue
		}
		// A load that another caller started ends with that caller's context, and trusts the size
		// in that caller's manifest. Neither may fail this caller.
		if load.isCanceled || (load.err != nil && load.requestedSize != link.Size) {
			continue
		}
		if load.err == nil && link.Size != download.UnknownSize && link.Size != load.chunk.size {
			return loadedChunk{}, newSizeError(link.CID.Key, link.Size)
		}
		return load.chunk, load.err
	}
	return loadedChunk{}, context.Cause(ctx)
}

// findExtent returns the bytes of content from offset to the end of their chunk. offset is less
// than content.Size.
func (r *Resolver) findExtent(ctx context.Context, content manifest.Content, offset int64) (extent, error) {
	for depth := 0; content.Link.CID.IsManifest; depth++ {
		if depth == manifest.MaxDepth {
			return extent{}, errTooDeep
		}
		m, err := r.loadFileManifest(ctx, content)
		if err != nil {
			return extent{}, err
		}
		for _, content = range m.Parts {
			if offset < content.Size {
				break
			}
			offset -= content.Size
		}
	}
	return extent{link: content.Link, offset: content.Offset + int(offset), length: int(content.Size - offset)}, nil
}

func (r *Resolver) loadFileManifest(ctx context.Context, content manifest.Content) (*manifest.Manifest, error) {
	loaded, err := r.load(ctx, content.Link)
	if err != nil {
		return nil, err
	}
	if m := loaded.manifest; m.Type != manifest.TypeFile || m.Totals.Size != content.Size {
		return nil, fmt.Errorf("%w: %s is not a file of %d bytes", manifest.ErrInvalid, content.Link.CID, content.Size)
	}
	return loaded.manifest, nil
}

// startRangeRead starts reading e through the cache. The data must not be modified.
func (r *Resolver) startRangeRead(ctx context.Context, e extent) func() ([]byte, error) {
	if count, hasLoad := r.cache.countRangeRead(e.link.CID); !hasLoad {
		if count < wholeChunkThreshold {
			return r.startFetch(ctx, e.buildRequest())
		}
		r.startLoad(ctx, e.link)
	}
	return func() ([]byte, error) {
		loaded, err := r.load(ctx, e.link)
		if err != nil {
			return nil, err
		}
		return loaded.data[e.offset:][:e.length], nil
	}
}
