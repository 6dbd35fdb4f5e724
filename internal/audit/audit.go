package audit

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// AuditedChunk is a chunk whose replicas are to be checked.
type AuditedChunk struct {
	Key chunk.Key
	// IsParity means that the content does not consist of the chunk, but its parity groups do.
	IsParity bool
	// IsManifest means that it is one of the content's manifests.
	IsManifest bool
	// Rebuild reconstructs the chunk. The authorization is unverified, and nil if it is lost too.
	Rebuild func(context.Context) ([]byte, identity.Authorization, error)
}

// ChunkState is what the holders of an AuditedChunk have shown.
type ChunkState struct {
	// IsAvailable means that a holder serves its replica without known damage, and Size is what such a holder claims, or 0.
	IsAvailable bool
	Size        int
	// HasUnprovedReplica means that a holder is busy or damaged. Unless IsAvailable, a fetch decides which blocks are readable.
	HasUnprovedReplica bool
	// ServedBlocks has the indexes of the blocks that are readable from holders whose denylists withhold others.
	ServedBlocks []int
	// IsLost is repair.Health.IsLost, and LiveReplicas the number of verified holders.
	IsLost       bool
	LiveReplicas int
}

// FileHealth says how close a file is to being unreadable.
type FileHealth struct {
	// Path is slash-separated and relative to the CID, whose own Path is empty.
	Path string
	// Margin is the number of chunks, whichever they are, that the file's parity groups can still lose.
	// It is 0 for a file without parity, and negative for one that is unreadable.
	Margin int
	// LostChunks are the file's own chunks that have no live replica, and each directory manifest whose
	// loss makes the file unreadable.
	LostChunks []chunk.Key
	// UnnamedCount is set if Path is the first entry of a lost directory manifest. It counts the other
	// entries, whose names are lost with it.
	UnnamedCount int
	// IsLost means that the file would stay unreadable even if every offline holder returned.
	IsLost bool
	// IsBlocked replaces IsLost if the bytes that the holders lack are taken down. No reader may have them anyway, and
	// the takedown may be what withholds their parity.
	IsBlocked bool

	// liveReplicas is the lowest count of the chunks that have its bytes, at most placement.ReplicaCount.
	liveReplicas int
}

// Options configures Resolver.Audit.
type Options struct {
	// CheckChunk is called once for each chunk, at most Concurrency at a time.
	CheckChunk  func(context.Context, AuditedChunk) (ChunkState, error)
	Concurrency int
	// OmitParity checks only the content's own chunks.
	OmitParity bool
	// OnFile receives each file that is not empty and each unreadable entry, after all chunks.
	OnFile func(FileHealth)
	// Saver, if set, gets the parity of content whose own is absent or incomplete, as Upload specifies.
	Saver  ingest.Saver
	Upload ingest.PutOptions
	// OnParityAdded receives the outcome for each manifest. Calls can overlap.
	OnParityAdded func(savedBytes int64, err error)
	// OnWeakenedParity, if set, is called for each manifest whose parity has to be replaced after a takedown. Calls can overlap.
	OnWeakenedParity func()
}

// auditor holds a few bytes for each chunk of the content.
type auditor struct {
	resolver *files.Resolver
	Options
	ctx     context.Context
	fail    context.CancelCauseFunc
	slots   *semaphore.Weighted
	tasks   sync.WaitGroup
	blocked files.Blocklist
	// LostManifests belongs to the goroutine of Audit. hasUnavailableManifest also covers those that
	// the cache or parity has supplied.
	lostManifests          map[chunk.Key]error
	hasUnavailableManifest bool

	// scopeRecords has the content's chunks below each scope, and is complete when the checks start.
	scopeRecords map[manifest.CID][]*auditRecord

	mutex  sync.Mutex
	chunks map[chunk.Key]*auditRecord
	// hasList has the scopes of which an available parity list has a copy, and hasOfflineList those with
	// a list or a page that is unavailable and not lost.
	hasList, hasOfflineList map[manifest.CID]bool
}

type auditRecord struct {
	ref                  parity.Ref
	isParity, isManifest bool
	// scopes has the manifests whose parity can cover the chunk. It is complete when the check starts.
	scopes []manifest.CID
	// The state and blocks are set when done is closed. blocks has the readable ones of a chunk that is not available.
	done chan struct{}
	ChunkState
	blocks *chunk.BlockTracker
	// groups has the parity groups of which the chunk is a member. auditor.mutex guards it.
	groups []*groupHealth
}

// hasRange reports whether the holders have the bytes of the chunk that lie in the range of e.
func (r *auditRecord) hasRange(e files.Extent) bool {
	e = files.NewRefExtent(r.ref, e.Offset, e.Length)
	return r.IsAvailable || e.Length == 0 || (r.blocks != nil && r.blocks.IsRangeVerified(e.Offset, e.Offset+e.Length))
}

// mayHaveRange is hasRange after the return of every offline holder.
func (r *auditRecord) mayHaveRange(e files.Extent) bool { return !r.IsLost || r.hasRange(e) }

// rangeTest is auditRecord.hasRange or auditRecord.mayHaveRange.
type rangeTest func(*auditRecord, files.Extent) bool

// Run checks the chunks of item and of its parity, and then reports the health of each file.
func Run(ctx context.Context, r *files.Resolver, item files.Item, options Options) error {
	return runAuditor(ctx, r, item, options, func(a *auditor) error { return a.reportFiles(item) })
}

// runAuditor calls report once every chunk is checked.
func runAuditor(ctx context.Context, r *files.Resolver, item files.Item, options Options, report func(*auditor) error) error {
	blocked, err := r.GetBlocked(ctx)
	if err != nil {
		return err
	}
	a := &auditor{resolver: r, blocked: blocked, Options: options, slots: semaphore.NewWeighted(int64(options.Concurrency)), chunks: make(map[chunk.Key]*auditRecord)}
	a.lostManifests = make(map[chunk.Key]error)
	a.scopeRecords = make(map[manifest.CID][]*auditRecord)
	a.hasList = make(map[manifest.CID]bool)
	a.hasOfflineList = make(map[manifest.CID]bool)
	a.ctx, a.fail = context.WithCancelCause(ctx)
	defer a.fail(nil)
	scopes, err := a.checkContent(item)
	if err != nil {
		return err
	}
	if options.OmitParity {
		scopes = nil
	}
	var scopeChecks errgroup.Group
	scopeChecks.SetLimit(maxConcurrentScopes)
	for _, scope := range scopes {
		scopeChecks.Go(func() error {
			if item.Totals.Size > chunk.MaxSize {
				a.checkScope(scope)
			} else if !a.isAvailable(a.startCheck(files.NewRef(scope), scope.CID)) {
				a.checkLists(scope.CID) // A tree of little content has lists if its manifests are large.
			}
			return nil
		})
	}
	_ = scopeChecks.Wait() // Failures end a.ctx.
	a.tasks.Wait()
	if a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	for key, err := range a.lostManifests {
		if a.chunks[key].IsAvailable {
			return err // The manifest is not lost, and the chunks below it have not been checked.
		}
	}
	for _, record := range a.chunks {
		a.hasUnavailableManifest = a.hasUnavailableManifest || (record.isManifest && !record.IsAvailable)
	}
	if err := blocked.Err(); err != nil {
		return err
	}
	return cmp.Or(report(a), blocked.Err())
}

// checkContent starts the checks of item's own chunks, and returns the manifests that can have parity.
func (a *auditor) checkContent(item files.Item) (scopes []manifest.Link, err error) {
	var records []*auditRecord
	walker := files.ChunkWalker{Resolver: a.resolver, Selected: item.Position, LostManifests: a.lostManifests, Visit: func(link manifest.Link, scope manifest.CID) error {
		record, isNew := a.ensureRecord(files.NewRef(link), false)
		if link.CID == scope && scope.IsManifest {
			scopes = append(scopes, link)
		} else {
			a.scopeRecords[scope] = append(a.scopeRecords[scope], record)
		}
		if isNew {
			records = append(records, record)
		}
		record.scopes = append(record.scopes, scope)
		record.isManifest = record.isManifest || link.CID.IsManifest
		return context.Cause(a.ctx)
	}}
	if err := walker.WalkRoot(a.ctx, item.Root); err != nil {
		return nil, err
	}
	for _, record := range records {
		a.startRecordCheck(record, nil)
	}
	return scopes, nil
}

func (a *auditor) ensureRecord(ref parity.Ref, isParity bool) (record *auditRecord, isNew bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	record, isKnown := a.chunks[ref.Key]
	if !isKnown {
		record = &auditRecord{ref: ref, isParity: isParity, done: make(chan struct{})}
		a.chunks[ref.Key] = record
	}
	return record, !isKnown
}

// startCheck returns the record of a chunk that the parity of scope names, and starts its check if it is new.
func (a *auditor) startCheck(ref parity.Ref, scope manifest.CID) *auditRecord {
	record, isNew := a.ensureRecord(ref, true)
	if isNew {
		record.scopes = []manifest.CID{scope}
		a.startRecordCheck(record, nil)
	}
	return record
}

// startRecordCheck takes the chunk's bytes as knownData, if no parity is needed to restore them.
func (a *auditor) startRecordCheck(record *auditRecord, knownData []byte) {
	if a.slots.Acquire(a.ctx, 1) != nil {
		return
	}
	rebuild := func(ctx context.Context) ([]byte, identity.Authorization, error) {
		if knownData != nil {
			return knownData, nil, nil
		}
		return a.resolver.RebuildChunk(ctx, record.scopes, record.ref)
	}
	a.tasks.Go(func() {
		defer a.slots.Release(1)
		defer close(record.done)
		var err error
		record.ChunkState, err = a.CheckChunk(a.ctx, AuditedChunk{Key: record.ref.Key, IsParity: record.isParity, IsManifest: record.isManifest, Rebuild: rebuild})
		if err == nil && !record.IsAvailable && record.HasUnprovedReplica {
			err = a.fetchServedBlocks(record)
		}
		for _, index := range record.ServedBlocks {
			if record.blocks == nil {
				record.blocks = new(chunk.BlockTracker)
			}
			record.blocks.MarkVerified(index)
		}
		if err != nil {
			a.fail(err)
		}
	})
}

// isAvailable waits for the check of record.
func (a *auditor) isAvailable(record *auditRecord) bool {
	select {
	case <-record.done:
	case <-a.ctx.Done():
	}
	return a.ctx.Err() == nil && record.IsAvailable
}

// FetchServedBlocks reads from the chunk's holders every block that no takedown withholds, and records those that arrive.
func (a *auditor) fetchServedBlocks(record *auditRecord) error {
	served, errs := a.resolver.FetchServedBlocks(a.ctx, files.NewRefExtent(record.ref, 0, record.ref.Size), a.blocked, true)
	record.IsAvailable, record.blocks = len(errs) == 0, served.Blocks
	if index := slices.IndexFunc(errs, func(err error) bool { return !files.IsChunkFailure(err) }); index >= 0 {
		return errs[index]
	}
	return nil
}
