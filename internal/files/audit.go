package files

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// AuditedChunk is a chunk whose replicas are to be checked.
type AuditedChunk struct {
	Key chunk.Key
	// IsParity means that the content does not consist of the chunk, but its parity groups do.
	IsParity bool
	// Rebuild reconstructs the chunk. The authorization is unverified, and nil if it is lost too.
	Rebuild func(context.Context) ([]byte, identity.Authorization, error)
	// Fetch reads from the chunk's holders every block that no takedown withholds.
	Fetch func(context.Context) error
}

// FileHealth says how close a file is to being unreadable.
type FileHealth struct {
	// Path is slash-separated and relative to the CID, whose own Path is empty.
	Path string
	// Margin is the number of chunks, whichever they are, that the file's parity groups can still lose.
	// It is 0 for a file without parity, and negative for one that is unreadable.
	Margin int
	// LostChunks are the file's own chunks that have no live replica.
	LostChunks []chunk.Key
	// UnnamedCount is set if Path is the first entry of a lost directory manifest. It counts the other
	// entries, whose names are lost with it.
	UnnamedCount int
}

// AuditOptions configures Resolver.Audit.
type AuditOptions struct {
	// CheckChunk is called once for each chunk, at most Concurrency at a time.
	CheckChunk  func(context.Context, AuditedChunk) (isAvailable bool, err error)
	Concurrency int
	// OnFile receives each file that is not empty, after all chunks.
	OnFile func(FileHealth)
	// Saver, if set, gets the parity of content whose own is absent or incomplete, as Upload specifies.
	Saver  Saver
	Upload PutOptions
	// OnParityAdded receives the outcome for each manifest. Calls can overlap.
	OnParityAdded func(savedBytes int64, err error)
}

// auditor holds a few bytes for each chunk of the content.
type auditor struct {
	resolver *Resolver
	AuditOptions
	ctx     context.Context
	fail    context.CancelCauseFunc
	slots   *semaphore.Weighted
	tasks   sync.WaitGroup
	blocked blocklist
	// lostManifests belongs to the goroutine of Audit.
	lostManifests map[chunk.Key]error

	mutex  sync.Mutex
	chunks map[chunk.Key]*auditRecord
}

type auditRecord struct {
	isParity bool
	// isAvailable is set when done is closed.
	done        chan struct{}
	isAvailable bool
	// groups has the parity groups that have the chunk. auditor.mutex guards it.
	groups []*groupHealth
}

// Audit checks the chunks of item and of its parity, and then reports the health of each file.
func (r *Resolver) Audit(ctx context.Context, item Item, options AuditOptions) error {
	blocked, err := r.getBlocked(ctx)
	if err != nil {
		return err
	}
	a := &auditor{resolver: r, blocked: blocked, AuditOptions: options, slots: semaphore.NewWeighted(int64(options.Concurrency)), chunks: make(map[chunk.Key]*auditRecord)}
	a.lostManifests = make(map[chunk.Key]error)
	a.ctx, a.fail = context.WithCancelCause(ctx)
	defer a.fail(nil)
	scopes, err := a.checkContent(item)
	if err != nil {
		a.fail(err)
	}
	var scopeChecks errgroup.Group
	scopeChecks.SetLimit(maxConcurrentScopes)
	for _, scope := range scopes {
		scopeChecks.Go(func() error {
			a.checkScope(scope)
			return nil
		})
	}
	_ = scopeChecks.Wait() // Failures end a.ctx.
	a.tasks.Wait()
	if a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	for key, err := range a.lostManifests {
		if a.chunks[key].isAvailable {
			return err // The manifest is not lost, and the chunks below it have not been checked.
		}
	}
	return a.reportFiles(item)
}

// checkContent starts the checks of item's own chunks, and returns the manifests that can have parity.
func (a *auditor) checkContent(item Item) (scopes []manifest.Link, err error) {
	walker := chunkWalker{resolver: a.resolver, selected: item.Position, lostManifests: a.lostManifests, visit: func(link manifest.Link, scope manifest.CID) error {
		if link.CID == scope && item.Totals.Size > chunk.MaxSize {
			scopes = append(scopes, link)
		}
		a.startCheck(parity.Ref{Key: link.CID.Key, Size: link.Size}, scope, false)
		return context.Cause(a.ctx)
	}}
	err = walker.walkRoot(a.ctx, item.Root)
	return scopes, err
}

// startCheck returns the chunk's record, and starts its check if it is new.
func (a *auditor) startCheck(ref parity.Ref, scope manifest.CID, isParity bool) *auditRecord {
	a.mutex.Lock()
	record, isKnown := a.chunks[ref.Key]
	if !isKnown {
		record = &auditRecord{isParity: isParity, done: make(chan struct{})}
		a.chunks[ref.Key] = record
	}
	a.mutex.Unlock()
	if isKnown || a.slots.Acquire(a.ctx, 1) != nil {
		return record
	}
	a.tasks.Go(func() {
		defer a.slots.Release(1)
		defer close(record.done)
		rebuild := func(ctx context.Context) ([]byte, identity.Authorization, error) {
			return a.resolver.rebuildChunk(ctx, scope, ref)
		}
		fetch := func(ctx context.Context) error { return a.fetchServedBlocks(ctx, ref) }
		isAvailable, err := a.CheckChunk(a.ctx, AuditedChunk{Key: ref.Key, IsParity: isParity, Rebuild: rebuild, Fetch: fetch})
		record.isAvailable = isAvailable
		if err != nil {
			a.fail(err)
		}
	})
	return record
}

func (a *auditor) fetchServedBlocks(ctx context.Context, ref parity.Ref) error {
	for start, end := 0, 0; start < ref.Size; end += chunk.BlockSize {
		if end < ref.Size && !a.blocked.withholdsRange(ref, extent{offset: end, length: chunk.BlockSize}) {
			continue
		}
		if start < end {
			request := newRefExtent(ref, start, end-start).buildRequest()
			request.Timeout = a.resolver.timeout
			if result := <-a.resolver.fetcher.StartFetch(ctx, request); result.Err != nil {
				return result.Err
			}
		}
		start = end + chunk.BlockSize
	}
	return nil
}

func (a *auditor) reportFiles(item Item) error {
	if !item.IsDirectory() {
		return a.reportFile(item)
	}
	for child, err := range a.resolver.walk(a.ctx, item, scanOptions{loadsFileManifests: true, onLostPage: a.reportLostPage}) {
		if err == nil {
			err = a.reportFile(child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) reportLostPage(page lostPage) error {
	if a.lostManifests[page.Link.CID.Key] == nil {
		return page.err
	}
	a.OnFile(FileHealth{Path: page.First.Path(), Margin: -1, LostChunks: []chunk.Key{page.Link.CID.Key}, UnnamedCount: int(page.Totals.EntryCount - 1)})
	return nil
}

func (a *auditor) reportFile(file Item) error {
	if file.Content.Size == 0 {
		return nil
	}
	health := FileHealth{Path: file.Path(), Margin: parity.MaxParityCount}
	walker := chunkWalker{resolver: a.resolver, lostManifests: a.lostManifests, visit: func(link manifest.Link, scope manifest.CID) error {
		record, loadErr := a.chunks[link.CID.Key], a.lostManifests[link.CID.Key]
		switch {
		case record == nil:
			return fmt.Errorf("%q has not been checked, because the manifest that lists it was unavailable at first: %w", file.Path(), download.ErrTimeout)
		case record.isAvailable && loadErr != nil:
			return loadErr
		}
		required := newWholeExtent(link)
		if link == file.Content.Link && !link.CID.IsManifest {
			required.offset, required.length = file.Content.Offset, int(file.Content.Size)
		}
		margin := a.computeMargin(record, required)
		if record.isAvailable {
			margin = max(margin, 0)
		} else {
			health.LostChunks = append(health.LostChunks, link.CID.Key)
		}
		// The manifest of a scope is in no group: each list has a copy of it.
		if loadErr != nil {
			health.Margin = min(health.Margin, -1)
		} else if link.CID != scope {
			health.Margin = min(health.Margin, margin)
		}
		return nil
	}}
	if err := walker.walkScoped(a.ctx, newScopedExtent(file.Content.Link, file.getScope())); err != nil {
		return err
	}
	a.OnFile(health)
	return nil
}
