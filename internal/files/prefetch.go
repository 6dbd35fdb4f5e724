package files

import (
	"context"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxPrefetchEntries ends the search for the next bytes in a tree of many empty entries.
const maxPrefetchEntries = 128 << 10

// recordWholeRead prefetches the files after item if its tree is being read in order.
func (r *Resolver) recordWholeRead(ctx context.Context, item Item, waitTime time.Duration) {
	if item.Name == "" {
		return
	}
	read := sourceRead{source: manifest.Content{Link: item.Root}, interval: interval{start: item.treeOffset, end: item.treeOffset + item.Content.Size}, waitTime: waitTime}
	if next, _, isDue := r.traversals.recordRead(read); isDue {
		r.prefetchForLaterCalls(ctx, read, r.prefetchStreamID, func(p *prefetcher) { p.addTree(item, next) })
	}
}

// recordRangeRead prefetches the bytes after read, within ctx, if ranges of item are being read in order.
func (r *Resolver) recordRangeRead(ctx context.Context, item Item, read interval, waitTime time.Duration) {
	if next, streamID, isDue := r.traversals.recordRead(sourceRead{source: item.Content, interval: read, waitTime: waitTime}); isDue {
		go r.prefetch(ctx, streamID, func(p *prefetcher) { p.addFile(item, next) })
	}
}

// recordTransfer is recordRangeRead for a caller whose next range has another context.
func (r *Resolver) recordTransfer(ctx context.Context, item Item, sent interval, waitTime time.Duration) {
	read := sourceRead{source: item.Content, interval: sent, waitTime: waitTime}
	if next, streamID, isDue := r.traversals.recordRead(read); isDue && next.start < item.Content.Size {
		r.prefetchForLaterCalls(ctx, read, streamID, func(p *prefetcher) { p.addFile(item, next) })
	}
}

// prefetchForLaterCalls starts a prefetch that the end of the run of read cancels, and not ctx.
func (r *Resolver) prefetchForLaterCalls(ctx context.Context, read sourceRead, streamID uint64, addExtents func(*prefetcher)) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	r.traversals.cancelWhenIdle(ctx, read, cancel)
	go func() {
		defer cancel()
		r.prefetch(ctx, streamID, addExtents)
	}()
}

// Prefetch loads length bytes of item from offset on into the cache, as far as the memory allows. It returns when they are
// loaded or have failed.
func (r *Resolver) Prefetch(ctx context.Context, item Item, offset, length int64) {
	r.prefetch(ctx, r.prefetchStreamID, func(p *prefetcher) { p.addFile(item, interval{start: offset, end: offset + length}) })
}

func (r *Resolver) prefetch(ctx context.Context, streamID uint64, addExtents func(*prefetcher)) {
	p := &prefetcher{resolver: r, ctx: ctx, streamID: streamID}
	addExtents(p)
	p.flush()
	p.fetches.Wait()
}

// addTree queues a range of the concatenated files of a tree, which lies after item.
func (p *prefetcher) addTree(item Item, next interval) {
	entryCount := 0
	isInRange := func(manifest.Position) bool { return entryCount < maxPrefetchEntries }
	for file, err := range p.resolver.scan(p.ctx, item.GetRootDirectory(), item.Position, isInRange, ScanOptions{}) {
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
	fetches  sync.WaitGroup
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
	for p.pending.Length > 0 && p.resolver.memory.hasStreamCapacity(p.pending.Length) {
		pinned := p.resolver.pinRange(p.ctx, p.pending, p.streamID)
		p.fetches.Go(func() { p.resolver.unpinWhenFinished(p.ctx, pinned.segment) })
		p.pending.Offset += pinned.Length
		p.pending.Length -= pinned.Length
	}
}
