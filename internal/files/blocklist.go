package files

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// BlocklistSource is a Fetcher whose readers refuse blocked bytes, whether those would come from a
// holder, the cache, parity or an older copy.
type BlocklistSource interface {
	// GetBlocked returns sets that have the blocked bytes of the chunks named keys. Without keys, they have those of all
	// chunks, or the error is takedown.ErrKeysRequired. While it knows them to be incomplete, it waits briefly and returns
	// download.ErrTimeout, with takedown.ErrArriving if their transfer makes progress. That transfer goes on after the context ends.
	GetBlocked(ctx context.Context, keys ...chunk.Key) ([]takedown.Ranges, error)
}

// blocklistRetryDelay is the time between two requests for an incomplete blocklist.
const blocklistRetryDelay = 100 * time.Millisecond

// GetBlocked returns a blocklist for any chunk. It is empty if nothing is blocked. In a network with many takedowns, it
// looks up each chunk within ctx when it is first asked about it, so a caller that relies on it has to check its Err.
func (r *Resolver) GetBlocked(ctx context.Context) (blocked Blocklist, _ error) {
	sets, err := r.waitForBlocked(ctx)
	if errors.Is(err, takedown.ErrKeysRequired) {
		return Blocklist{&onDemandBlocklist{resolver: r, ctx: ctx, setsByKey: make(map[chunk.Key][]takedown.Ranges)}}, nil
	}
	for _, ranges := range sets {
		blocked = append(blocked, ranges)
	}
	return blocked, err
}

// prefetchBlocked starts one lookup for all chunks of m, so that none of them costs a reader a round trip of its own.
func (r *Resolver) prefetchBlocked(m *manifest.Manifest) {
	source, hasBlocklist := r.fetcher.(BlocklistSource)
	if !hasBlocklist {
		return
	}
	var keys []chunk.Key
	for _, link := range m.ListLinks() {
		if !link.CID.IsManifest {
			keys = append(keys, link.CID.Key)
		}
	}
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_, _ = source.GetBlocked(ended, slices.Compact(keys)...) // Each chunk is checked before it is read.
}

// waitForBlocked is BlocklistSource.GetBlocked that waits until the transfer has made no progress for the resolver's timeout.
func (r *Resolver) waitForBlocked(ctx context.Context, keys ...chunk.Key) ([]takedown.Ranges, error) {
	source, hasBlocklist := r.fetcher.(BlocklistSource)
	if !hasBlocklist {
		return nil, nil
	}
	startTime := time.Now()
	blocked, err := source.GetBlocked(ctx, keys...)
	if !errors.Is(err, download.ErrTimeout) {
		return blocked, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout, timeoutErr := r.GetTimeout(), err
	timer := time.AfterFunc(timeout-time.Since(startTime), func() { cancel(timeoutErr) })
	defer timer.Stop()
	for errors.Is(err, download.ErrTimeout) {
		if errors.Is(err, takedown.ErrArriving) {
			timer.Reset(timeout)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(blocklistRetryDelay):
			blocked, err = source.GetBlocked(ctx, keys...)
		}
	}
	return blocked, err
}

// checkBlocklist returns takedown.ErrBlocked if isBlocked, which is Extent.Overlaps or Extent.IsWithheld, is true for e and any set.
func (r *Resolver) checkBlocklist(ctx context.Context, e Extent, isBlocked func(Extent, BlockedBytes) bool, root manifest.CID, itemPath string) error {
	blocked, err := r.waitForBlocked(ctx, e.Link.CID.Key)
	if slices.ContainsFunc(blocked, func(ranges takedown.Ranges) bool { return isBlocked(e, ranges) }) {
		return fmt.Errorf("%w: %s has been taken down", takedown.ErrBlocked, manifest.QuoteName(path.Join(root.String(), itemPath)))
	}
	return err
}

// Overlaps reports whether any byte of e is in blocked.
func (e Extent) Overlaps(blocked BlockedBytes) bool {
	if e.Link.Size == download.UnknownSize {
		e.Length = chunk.MaxSize
	}
	return blocked.Overlaps(e.Link.CID.Key, e.Offset, e.Offset+e.Length)
}

// IsWithheld is for an extent of whole blocks, which may share one with a blocked file.
func (e Extent) IsWithheld(blocked BlockedBytes) bool {
	if e.Link.Size == download.UnknownSize {
		return e.Overlaps(blocked)
	}
	return blocked.CoversBlock(e.Link.CID.Key, e.Offset, e.Offset+e.Length)
}

// loadAllowedRoot starts the fetch before the check, so that a new client waits for both at once.
func (r *Resolver) loadAllowedRoot(ctx context.Context, root manifest.CID) (segmentContent, error) {
	whole := NewWholeExtent(manifest.Link{CID: root, Size: download.UnknownSize})
	if _, isLoaded := r.memory.findLoaded(whole.Link); isLoaded || ctx.Err() != nil {
		if err := r.checkBlocklist(ctx, whole, Extent.Overlaps, root, ""); err != nil {
			return segmentContent{}, err
		}
		return r.load(ctx, whole.Link, root)
	}
	callSequence := r.memory.segmentCount.Load()
	s := r.pinWhole(ctx, whole.Link, root)
	if err := r.checkBlocklist(ctx, whole, Extent.Overlaps, root, ""); err != nil {
		r.memory.unpin(s)
		return segmentContent{}, err
	}
	return r.waitForWhole(ctx, s, whole.Link, root, callSequence)
}

// FindAllowedExtent is findExtent for bytes that will reach the caller.
func (r *Resolver) FindAllowedExtent(ctx context.Context, file Item, offset int64) (Extent, error) {
	e, err := r.findExtent(ctx, file, offset)
	if err != nil {
		return Extent{}, err
	}
	return e, r.checkBlocklist(ctx, e, Extent.Overlaps, file.Root.CID, file.Path())
}

// CanJoin reports whether one request can cover two extents, with the bytes between them.
func (r *Resolver) CanJoin(ctx context.Context, a, b Extent) bool {
	joined := Extent{Link: a.Link, Offset: min(a.Offset, b.Offset)}
	joined.Length = max(a.Offset+a.Length, b.Offset+b.Length) - joined.Offset
	return a.Link == b.Link && r.checkBlocklist(ctx, joined, Extent.Overlaps, a.Link.CID, "") == nil
}

// CheckAllowed returns takedown.ErrBlocked if any byte of file is blocked. It fetches the file's
// manifests only in a network that has takedowns.
func (r *Resolver) CheckAllowed(ctx context.Context, file Item) error {
	if blocked, err := r.GetBlocked(ctx); len(blocked) == 0 {
		return err
	}
	for offset := int64(0); offset < file.Content.Size; {
		e, err := r.FindAllowedExtent(ctx, file, offset)
		if err != nil {
			return err
		}
		offset += int64(e.Length)
	}
	return nil
}

// FileRange is the part of a file that is the bytes [Start, End) of one chunk. An empty file has one without a chunk.
type FileRange struct {
	Path       string
	FileSize   int64
	IsLast     bool
	Key        chunk.Key
	ChunkSize  int
	Start, End int
	// Scope is the manifest whose parity lists cover the chunk. Any other CID means that none does.
	Scope manifest.CID
}

// ReadRanges returns the bytes of parts, which are adjacent in one chunk, with one uncached fetch. It does not check the blocklist.
func (r *Resolver) ReadRanges(ctx context.Context, parts []FileRange) ([]byte, error) {
	first, last := parts[0], parts[len(parts)-1]
	link := manifest.Link{CID: manifest.CID{Key: first.Key}, Size: first.ChunkSize}
	blocks := Extent{Link: link, Offset: first.Start, Length: last.End - first.Start, Scope: first.Scope}.alignToBlocks()
	data, err := r.StartUncachedFetch(ctx, blocks, GenerateStreamID())()
	if err != nil {
		return nil, err
	}
	return data[first.Start-blocks.Offset : last.End-blocks.Offset], nil
}

// WalkRanges yields the ranges of top, or of each file below it, blocked or not. It fetches only
// manifests. An error is the last element.
func (r *Resolver) WalkRanges(ctx context.Context, top Item) iter.Seq2[FileRange, error] {
	items := func(yield func(Item, error) bool) { yield(top, nil) }
	if top.IsDirectory() {
		items = r.WalkWithOptions(ctx, top, ScanOptions{LoadsFileManifests: true})
	}
	return func(yield func(FileRange, error) bool) {
		for file, err := range items {
			if err != nil {
				yield(FileRange{}, err)
				return
			}
			if file.Type.IsFile() && file.Content.Size == 0 && !yield(FileRange{Path: file.Path(), IsLast: true}, nil) {
				return
			}
			for offset := int64(0); offset < file.Content.Size; {
				e, err := r.findExtent(ctx, file, offset)
				next := FileRange{
					Path: file.Path(), FileSize: file.Content.Size, Key: e.Link.CID.Key, ChunkSize: e.Link.Size, Start: e.Offset, End: e.Offset + e.Length, Scope: e.Scope,
				}
				offset += int64(e.Length)
				next.IsLast = offset == file.Content.Size
				if !yield(next, err) || err != nil {
					return
				}
			}
		}
	}
}
