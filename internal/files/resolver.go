package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/diskcache"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// maxWholeRootSize is the largest raw root that is fetched in order to learn its size. Of any other, that
// takes two blocks as well: the first, which finds the holders, and the last.
const maxWholeRootSize = 2 * chunk.BlockSize

// ErrTooDeep wraps manifest.ErrInvalid.
var ErrTooDeep = fmt.Errorf("%w: more than %d nested manifests", manifest.ErrInvalid, manifest.MaxDepth)

// Resolver reads files and directories through a cache. It is safe for concurrent use and holds
// nothing that needs closing.
type Resolver struct {
	fetcher Fetcher
	timeout time.Duration
	memory  *Memory
	// diskCache may be nil.
	diskCache *diskcache.Cache
	// hasContact is set once the network has answered a fetch.
	hasContact atomic.Bool
	traversals *traversalDetector
	// prefetchStreamID serves the prefetches of trees in order, with one share of the downlink for all of them.
	prefetchStreamID uint64
	// fetchesWholeRoot is set for a download, which needs all of a raw root, and not only its size.
	fetchesWholeRoot bool

	onChunkMutex sync.Mutex
	onChunk      func(download.Request, download.Trace)
}

// NewResolver returns a resolver with a budget of its own, of DefaultMemoryLimit.
func NewResolver(fetcher Fetcher, timeout time.Duration) *Resolver {
	return NewMemory(DefaultMemoryLimit).NewResolver(fetcher, timeout)
}

// NewResolver returns a resolver whose fetches fail after timeout without progress. Zero selects
// download.DefaultTimeout.
func (m *Memory) NewResolver(fetcher Fetcher, timeout time.Duration) *Resolver {
	return &Resolver{fetcher: fetcher, timeout: timeout, memory: m, traversals: newTraversalDetector(m), prefetchStreamID: GenerateStreamID()}
}

// GetTimeout returns how long a fetch may make no progress.
func (r *Resolver) GetTimeout() time.Duration { return cmp.Or(r.timeout, download.DefaultTimeout) }

// GenerateStreamID returns a nonzero ID. It is random because several processes can share a node.
func GenerateStreamID() uint64 { return rand.Uint64() | 1 }

func (r *Resolver) setOnChunk(onChunk func(download.Request, download.Trace)) {
	r.onChunkMutex.Lock()
	defer r.onChunkMutex.Unlock()
	r.onChunk = onChunk
}

func (r *Resolver) reportChunk(request download.Request, trace download.Trace) {
	r.onChunkMutex.Lock()
	defer r.onChunkMutex.Unlock()
	if r.onChunk != nil {
		r.onChunk(request, trace)
	}
}

// pinnedRange is a range of a raw chunk that lies in one pinned segment.
type pinnedRange struct {
	segment *segment
	Extent
}

// getData requires the segment to be loaded, or the range to be verified.
func (p pinnedRange) getData() []byte {
	data := p.segment.buffer
	if p.segment.isReadable() {
		data = p.segment.data
	}
	return data[p.Offset-p.segment.Offset:][:p.Length]
}

// countVerifiedPrefix returns how many of the first bytes of p a fetch in progress has verified.
func (p pinnedRange) countVerifiedPrefix() int {
	index := p.Offset / chunk.BlockSize
	for index*chunk.BlockSize < p.Offset+p.Length && p.segment.blocks.IsVerified(index) {
		index++
	}
	return min(max(index*chunk.BlockSize-p.Offset, 0), p.Length)
}

// pinRange returns the longest prefix of e that one segment has. The caller must unpin that segment.
func (r *Resolver) pinRange(ctx context.Context, e Extent, streamID uint64) pinnedRange {
	e, _ = r.cutAtDiskFile(e)
	s := r.pinSegment(ctx, e, streamID)
	e.Length = min(e.Length, s.Offset+s.Length-e.Offset)
	return pinnedRange{segment: s, Extent: e}
}

// pinSegment starts the segment's fetch if it is neither cached nor in flight.
func (r *Resolver) pinSegment(ctx context.Context, e Extent, streamID uint64) *segment {
	s, fetchCtx := r.memory.pin(ctx, e)
	if fetchCtx == nil {
		return s
	}
	request := s.BuildRequest()
	request.Stream = streamID
	if s.Length > 0 && e.Link.CID.IsManifest {
		request.Buffer = make([]byte, s.Length) // The decoded manifest can refer to it.
	} else if s.Length > 0 {
		s.buffer = chunkbuffer.AcquireSized(s.Length)
		touchPages(s.buffer)
		request.Buffer = s.buffer
	}
	f := fetch{Extent: s.Extent, request: request, blocks: s.blocks, awaited: s.awaited, supply: s.supply}
	f.request.NeedsHashes = r.diskCache != nil
	if e.Link.Size == download.UnknownSize && !e.Link.CID.IsManifest && !r.fetchesWholeRoot {
		f.request.MaxWholeSize = maxWholeRootSize
	}
	if stored, isOnDisk := r.findOnDisk(f.Extent); isOnDisk {
		go r.loadFromDisk(fetchCtx, s, stored, f)
	} else {
		// The fetch starts on this goroutine, because a stream's order is its priority.
		go r.startSegmentFetch(fetchCtx, s, f)()
	}
	return s
}

// startSegmentFetch returns a function that waits for f, and completes s.
func (r *Resolver) startSegmentFetch(ctx context.Context, s *segment, f fetch) (finish func()) {
	f.trace = new(download.Trace)
	wait := r.startFetch(ctx, f)
	return func() {
		var content segmentContent
		data, err := wait()
		if err == nil || errors.Is(err, download.ErrNotFound) {
			r.hasContact.Store(true)
		}
		if err == nil {
			content, err = r.decodeSegment(f.Link, data)
		}
		if err == nil {
			if f.request.MaxWholeSize > 0 && f.trace.ChunkSize > len(data) {
				content = segmentContent{chunkSize: f.trace.ChunkSize}
			}
			content.fetchTime = time.Since(s.createdAt)
			r.memory.recordFetch(len(data), content.fetchTime)
			r.saveToDisk(s, content, f.trace.Hashes, data)
		}
		r.memory.complete(s, content, err)
	}
}

// touchPages takes the page faults of a cache that is still growing. They would otherwise stall the one
// goroutine that receives every packet.
func touchPages(buffer []byte) {
	for offset := 0; offset < len(buffer); offset += os.Getpagesize() {
		buffer[offset] = 0
	}
}

func (r *Resolver) decodeSegment(link manifest.Link, data []byte) (segmentContent, error) {
	if !link.CID.IsManifest {
		return segmentContent{data: data, chunkSize: max(link.Size, len(data))}, nil
	}
	m, err := manifest.Decode(data)
	if err != nil {
		return segmentContent{}, fmt.Errorf("%s: %w", link.CID, err)
	}
	r.prefetchBlocked(m)
	return segmentContent{manifest: m, chunkSize: len(data)}, nil
}

// pinWhole gives the chunk a stream of its own, so that it does not wait behind bulk data.
func (r *Resolver) pinWhole(ctx context.Context, link manifest.Link, scope manifest.CID) *segment {
	return r.pinSegment(ctx, NewScopedExtent(link, scope), GenerateStreamID())
}

// errStaleFailure means that the caller must fetch the segment's extent again. It reaches no user.
var errStaleFailure = errors.New("a fetch that began before the call has failed")

// waitForSegmentSince returns the error of the segment's fetch, or the cause of ctx. callSequence is
// Memory.segmentCount at the start of the call. An older fetch's denial can predate an upload that the
// caller knows of, and its other errors count only if the caller has spent most of its timeout on it.
// A fetch in another scope than the caller's counts only until its chunk is missing, and so does one that
// then has the blocks of required.
func (r *Resolver) waitForSegmentSince(ctx context.Context, s *segment, required Extent, callSequence uint64, startTime time.Time) error {
	end, scope := s.finished, required.Scope
	s.waitUnless(ctx, s.supply.missing)
	if s.ignoresScope(scope) || (!s.finished.isSet() && s.lacksOnlyOtherBlocks(required)) {
		end = s.supply.missing
	}
	switch isDone := s.waitUnless(ctx, end); {
	case !isDone && ctx.Err() != nil:
		return context.Cause(ctx)
	case !isDone || (s.err != nil && s.ignoresScope(scope)):
		return errStaleFailure
	case IsUnavailable(s.err) && s.lacksOnlyOtherBlocks(required), errors.Is(s.err, takedown.ErrBlocked) && s.exceedsExtent(required):
		return errStaleFailure
	}
	if s.err != nil && s.sequence <= callSequence &&
		(errors.Is(s.err, download.ErrNotFound) || time.Since(startTime) < r.GetTimeout()/2) {
		return errStaleFailure
	}
	return s.err
}

// unpinWhenFinished keeps a fetch that nobody waits for in progress until ctx ends.
func (r *Resolver) unpinWhenFinished(ctx context.Context, s *segment) {
	waitFor(ctx, s.finished.done)
	r.memory.unpin(s)
}

// startLoad starts loading a manifest into the cache. An error surfaces when load is called for it.
func (r *Resolver) startLoad(ctx context.Context, link manifest.Link, scope manifest.CID) {
	if _, isFound := r.memory.findLoaded(link); !isFound {
		go r.unpinWhenFinished(ctx, r.pinWhole(ctx, link, scope))
	}
}

// load returns the size and the manifest of a chunk. link.Size can be download.UnknownSize.
func (r *Resolver) load(ctx context.Context, link manifest.Link, scope manifest.CID) (segmentContent, error) {
	if ctx.Err() != nil {
		return segmentContent{}, context.Cause(ctx)
	}
	if loaded, isFound := r.memory.findLoaded(link); isFound {
		return loaded, nil
	}
	callSequence := r.memory.segmentCount.Load()
	return r.waitForWhole(ctx, r.pinWhole(ctx, link, scope), link, scope, callSequence)
}

// waitForWhole returns the content of s, which pinWhole has returned for link and scope, and unpins it.
func (r *Resolver) waitForWhole(ctx context.Context, s *segment, link manifest.Link, scope manifest.CID, callSequence uint64) (segmentContent, error) {
	s.awaited.set()
	err := r.waitForSegmentSince(ctx, s, NewScopedExtent(link, scope), callSequence, time.Now())
	r.memory.unpin(s)
	switch {
	case errors.Is(err, errStaleFailure):
		return r.waitForWhole(ctx, r.pinWhole(ctx, link, scope), link, scope, callSequence)
	case err != nil:
		return segmentContent{}, err
	}
	return s.segmentContent, nil
}
