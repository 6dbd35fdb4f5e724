package files

// The disk cache lies below the cache in memory, and takes the place of a chunk's holders. So the checks of
// takedowns, which are above both, apply to it.

import (
	"context"

	"github.com/lumen-archive/lumen/internal/diskcache"
	"github.com/lumen-archive/lumen/internal/download"
)

// One in savingDivisor bytes of the memory may wait to be written.
const savingDivisor = 6

// WithDiskCache returns a resolver with the fetcher and the memory of r that also uses cache.
func (r *Resolver) WithDiskCache(cache *diskcache.Cache) *Resolver {
	cached := r.memory.NewResolver(r.fetcher, r.timeout)
	cached.diskCache = cache
	return cached
}

// mayReadDisk is false until the network has answered, because a client that has met no peer knows of no takedown.
func (r *Resolver) mayReadDisk() bool { return r.diskCache != nil && r.hasContact.Load() }

func (e Extent) getDiskRange() diskcache.Range {
	return diskcache.Range{Key: e.Link.CID.Key, ChunkSize: e.Link.Size, Offset: e.Offset, Length: e.Length}
}

// cutAtDiskFile returns the longest prefix of e that one file of the disk cache has, or that none has.
func (r *Resolver) cutAtDiskFile(e Extent) (_ Extent, isCached bool) {
	if r.mayReadDisk() {
		e.Length, isCached = r.diskCache.MeasurePrefix(e.getDiskRange())
	}
	return e, isCached
}

// findOnDisk returns the range of the disk cache that is e, whose size may be unknown.
func (r *Resolver) findOnDisk(e Extent) (_ diskcache.Range, isFound bool) {
	switch {
	case !r.mayReadDisk():
		return diskcache.Range{}, false
	case e.Link.Size == download.UnknownSize:
		return r.diskCache.FindWhole(e.Link.CID.Key)
	}
	return e.getDiskRange(), r.diskCache.Has(e.getDiskRange())
}

// loadFromDisk completes s with stored or, if that cannot be read, with f.
func (r *Resolver) loadFromDisk(ctx context.Context, s *segment, stored diskcache.Range, f fetch) {
	data := f.request.Buffer
	if data == nil {
		data = make([]byte, stored.Length)
	}
	if !r.diskCache.Read(ctx, stored, data) {
		r.startSegmentFetch(ctx, s, f)()
		return
	}
	content, err := r.decodeSegment(f.Link, data)
	r.memory.complete(s, content, err)
}

// saveToDisk stores data, which the fetch of s has returned. s must not be complete yet.
func (r *Resolver) saveToDisk(s *segment, content segmentContent, hashes, data []byte) {
	stored := s.getDiskRange()
	if s.Link.Size == download.UnknownSize {
		stored.ChunkSize = content.chunkSize
		stored.Length = content.chunkSize
	}
	if r.diskCache != nil && len(data) == stored.Length && r.memory.pinForSaving(s, len(data)) {
		r.diskCache.StartWrite(stored, hashes, data, func() {
			r.memory.savingBytes.Add(-int64(len(data)))
			r.memory.unpin(s)
		})
	}
}

// pinForSaving adds size to savingBytes. It fails if everyone has abandoned s, or the disk is too far behind.
func (m *Memory) pinForSaving(s *segment, size int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s.pinCount == 0 || m.savingBytes.Load() > int64(m.limit/savingDivisor) {
		return false
	}
	m.savingBytes.Add(int64(size))
	s.pinCount++
	return true
}
