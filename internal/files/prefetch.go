package files

import (
	"context"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxPrefetchEntries ends the search for the next bytes in a tree of many empty entries.
const maxPrefetchEntries = 128 << 10

// getMaxPrefetch is half of the memory that transfers cannot reserve, because prefetched segments
// wait in the cache, where they age together with those that are being read.
func (r *Resolver) getMaxPrefetch() int64 {
	return int64(min((r.memory.limit-r.memory.getReservableBytes())/2, maxReadAhead))
}

// recordWholeRead prefetches the files after item if its tree is being read in order.
func (r *Resolver) recordWholeRead(ctx context.Context, item Item) {
	if item.Name == "" {
		return
	}
	read := interval{start: item.treeOffset, end: item.treeOffset + item.Content.Size}
	if next, isDue := r.traversals.recordRead(manifest.Content{Link: item.Root}, read, r.getMaxPrefetch()); isDue {
		// The next files belong to later calls, so ctx does not cancel them.
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		r.traversals.cancelWhenIdle(manifest.Content{Link: item.Root}, read, cancel)
		go r.prefetchTree(ctx, item, next)
	}
}

// recordRangeRead prefetches the bytes after read if ranges of item are being read in order.
func (r *Resolver) recordRangeRead(ctx context.Context, item Item, read interval) {
	if next, isDue := r.traversals.recordRead(item.Content, read, r.getMaxPrefetch()); isDue {
		go func() {
			p := r.newPrefetcher(ctx)
			p.addFile(item, next)
			p.flush()
		}()
	}
}

// prefetchTree fetches a range of the concatenated files of a tree, which lies after item.
func (r *Resolver) prefetchTree(ctx context.Context, item Item, next interval) {
	p := r.newPrefetcher(ctx)
	defer p.flush()
	entryCount := 0
	isInRange := func(manifest.Position) bool { return entryCount < maxPrefetchEntries }
	for file, err := range r.scan(ctx, item.GetRootDirectory(), item.Position, isInRange, ScanOptions{}) {
		if err != nil || file.treeOffset >= next.end {
			return
		}
		entryCount++
		p.addFile(file, interval{start: next.start - file.treeOffset, end: next.end - file.treeOffset})
	}
}

// prefetcher loads extents into the cache, adjacent ones in one request. It skips what it has no
// memory for, and errors surface when the bytes are read.
type prefetcher struct {
	resolver *Resolver
	ctx      context.Context
	streamID uint64
	pending  Extent
}

func (r *Resolver) newPrefetcher(ctx context.Context) *prefetcher {
	return &prefetcher{resolver: r, ctx: ctx, streamID: r.prefetchStreamID}
}

// addFile queues the part of next that is inside the file.
func (p *prefetcher) addFile(item Item, next interval) {
	end := min(next.end, item.Content.Size)
	for offset := max(next.start, 0); offset < end; {
		e, err := p.resolver.FindAllowedExtent(p.ctx, item, offset)
		if err != nil {
			return
		}
		e.Length = int(min(int64(e.Length), end-offset))
		offset += int64(e.Length)
		if e.Link == p.pending.Link && e.Offset == p.pending.Offset+p.pending.Length {
			p.pending.Length += e.Length
			continue
		}
		p.flush()
		p.pending = e
	}
}

func (p *prefetcher) flush() {
	for p.pending.Length > 0 && p.resolver.memory.hasCapacity(0, p.pending.Length) {
		pinned := p.resolver.pinRange(p.ctx, p.pending, p.streamID)
		go p.resolver.unpinWhenFinished(p.ctx, pinned.segment)
		p.pending.Offset += pinned.Length
		p.pending.Length -= pinned.Length
	}
}
