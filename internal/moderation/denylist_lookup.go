package moderation

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// denylistRetryDelay follows a failed lookup. It doubles up to maxDenylistRetryDelay only while the
	// network denies that the content exists.
	denylistRetryDelay    = 2 * time.Second
	maxDenylistRetryDelay = time.Minute
	// denylistResolutionTimeout is how long a new lookup that has not succeeded keeps a node from signing
	// handoffs. Without it, a line whose content is lost would do so permanently.
	denylistResolutionTimeout = 2 * time.Minute
	// denylistEditionInterval is how often the catalog is searched for new editions of a denied name.
	denylistEditionInterval = 40 * time.Second
	// A pool runs denylistConcurrency lookups. Those without progress for denylistStallTimeout count only
	// toward maxDenylistLookups.
	denylistConcurrency  = 16
	maxDenylistLookups   = 128
	denylistStallTimeout = time.Second
)

// lookupPool bounds concurrent lookups, such that a stalled one delays the others only briefly.
type lookupPool struct{ active, total *semaphore.Weighted }

func newLookupPool() lookupPool {
	return lookupPool{active: semaphore.NewWeighted(denylistConcurrency), total: semaphore.NewWeighted(maxDenylistLookups)}
}

// lookup is one attempt, which calls onProgress for each result.
type lookup func(onProgress func()) error

// runLookup keeps the slot of a failed attempt until it counts as stalled, which limits the rate of retries.
func (p lookupPool) runLookup(ctx context.Context, attempt lookup) error {
	if err := p.total.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.total.Release(1)
	if err := p.active.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { p.active.Release(1) })
	stallTimer := time.AfterFunc(denylistStallTimeout, releaseSlot)
	err := attempt(func() { stallTimer.Reset(denylistStallTimeout) })
	if err == nil {
		stallTimer.Stop()
		releaseSlot()
	}
	return err
}

// lineLookup finds the bytes of one line.
type lineLookup struct {
	*Denylist
	reference catalog.Reference
	line      *denylistLine
	// firstPool is shared by the lines of one change of the file, so they wait for no older line.
	firstPool lookupPool
}

// startLookup runs work in the background. work calls markAttempted with the result of each attempt.
func (l *lineLookup) startLookup(work func(markAttempted func(error))) {
	l.unattemptedCount.Add(1)
	l.unresolvedCount.Add(1)
	l.line.unresolvedCount.Add(1)
	l.workers.Go(func() {
		markResolved := sync.OnceFunc(func() {
			l.unresolvedCount.Add(-1)
			l.line.unresolvedCount.Add(-1)
		})
		defer markResolved()
		defer time.AfterFunc(denylistResolutionTimeout, markResolved).Stop()
		markAttempted := sync.OnceFunc(func() {
			if l.unattemptedCount.Add(-1) == 0 {
				rpc.Signal(l.progress)
			}
		})
		defer markAttempted()
		work(func(err error) {
			if err == nil {
				markResolved()
			}
			markAttempted()
		})
	})
}

// repeatLookup runs attempt, first in pool, until it succeeds, ctx ends or no retry can help.
func (l *lineLookup) repeatLookup(ctx context.Context, pool lookupPool, markAttempted func(error), attempt lookup) {
	delay, isLogged := denylistRetryDelay, false
	for ; ; pool = l.retryPool {
		err := pool.runLookup(ctx, func(onProgress func()) error {
			return attempt(func() {
				onProgress()
				rpc.Signal(l.progress)
			})
		})
		markAttempted(err)
		// logUnmatchedLines reports a missing path, unless the line has another reading.
		if err == nil || ctx.Err() != nil || errors.Is(err, files.ErrPathNotFound) {
			return
		}
		isFinal := errors.Is(err, manifest.ErrInvalid)
		if !isLogged || isFinal {
			isLogged = true
			l.logger.Error("cannot list the chunks of a line of the denylist", "retrying", !isFinal, "error", err)
		}
		if errors.Is(err, download.ErrNotFound) {
			delay = min(2*delay, maxDenylistRetryDelay)
		} else {
			delay = denylistRetryDelay
		}
		if isFinal || !rpc.Sleep(ctx, delay) {
			return
		}
	}
}

// denyContent denies the line's path of cid, each part as soon as its manifest arrives.
func (l *lineLookup) denyContent(ctx context.Context, cid manifest.CID, markAttempted func(error)) {
	// Readers reach a directory's files although the page with its own entry is lost, so those wait for no Stat.
	linePath := normalizeReference(l.reference).Path
	if linePath != "" {
		l.startLookup(func(markAttempted func(error)) {
			l.denyRanges(ctx, cid, markAttempted, func() (*files.RangeLister, error) {
				top, err := l.resolver.Stat(ctx, cid, "")
				if err != nil || !top.IsDirectory() {
					return nil, err
				}
				top.Directory, top.Name = strings.TrimPrefix(path.Dir("/"+linePath), "/"), path.Base(linePath)
				return l.resolver.NewRangeLister(top), nil
			})
		})
	}
	l.denyRanges(ctx, cid, markAttempted, func() (*files.RangeLister, error) {
		switch top, err := l.resolver.Stat(ctx, cid, l.reference.Path); {
		case l.reference.Name != "" && errors.Is(err, files.ErrPathNotFound): // Other editions can have the path.
			return nil, nil
		case err != nil || linePath != "" && top.IsDirectory() && top.Path() == linePath:
			return nil, err
		default:
			return l.resolver.NewRangeLister(top), nil
		}
	})
}

// rangeLookup is one call of denyRanges.
type rangeLookup struct {
	*lineLookup
	cid      manifest.CID
	hasBound bool
}

// denyRanges denies the ranges of the result of createLister, which is nil if there are none.
func (l *lineLookup) denyRanges(ctx context.Context, cid manifest.CID, markAttempted func(error), createLister func() (*files.RangeLister, error)) {
	r := &rangeLookup{lineLookup: l, cid: cid}
	// Holders withhold the root of a tree that is taken down, whose files are all blocked.
	for r.checkTakedown(ctx) {
		markAttempted(nil)
		if !rpc.Sleep(ctx, denylistRetryDelay) {
			return
		}
	}
	var lister *files.RangeLister
	l.repeatLookup(ctx, l.firstPool, markAttempted, func(onProgress func()) (err error) {
		if lister == nil {
			lister, err = createLister()
		}
		if lister != nil {
			err = lister.ListRemaining(ctx, func(ranges []takedown.Range) {
				l.addRanges(l.line, takedown.NewRanges(ranges))
				onProgress()
			})
		}
		if err != nil {
			r.checkTakedown(ctx) // The takedown can have arrived after the first check.
			return fmt.Errorf("path %q of %s: %w", l.reference.Path, cid, err)
		}
		return nil
	})
	if r.hasBound && ctx.Err() == nil {
		l.setBound(l.line, r, nil)
	}
}

// checkTakedown reports whether the root is taken down. The first time, it takes the line's ranges, or a bound of
// them, from the takedown, so that a node signs no handoff of blocks that it withholds after an undo.
func (r *rangeLookup) checkTakedown(ctx context.Context) (isTakenDown bool) {
	blocked, _ := r.client.Backend.GetBlocked(ctx, r.cid.Key) // In doubt, the lookup runs.
	index := slices.IndexFunc(blocked, func(ranges takedown.Ranges) bool { return ranges.Overlaps(r.cid.Key, 0, chunk.MaxSize) })
	if index < 0 || r.hasBound {
		return index >= 0
	}
	r.hasBound = true
	ranges := r.findTreeRanges()
	if len(ranges) == 0 {
		ranges = blocked[index] // The takedown has another subject, such as a symbolic link to the root.
	} else if normalizeReference(r.reference).Path == "" {
		r.addRanges(r.line, ranges)
	}
	r.setBound(r.line, r, ranges)
	return true
}

// findTreeRanges returns the bytes of the tree's files according to a takedown of the whole tree, or none.
func (r *rangeLookup) findTreeRanges() takedown.Ranges {
	local, isLocal := r.client.Backend.(interface {
		FindActiveTakedowns(takedown.Hash) takedown.Active
	})
	if !isLocal {
		return nil
	}
	root := takedown.NewRange(r.cid.Key, 0, chunk.MaxSize)
	return slices.DeleteFunc(local.FindActiveTakedowns(newTakedownSubject(r.cid, "")).Ranges, func(next takedown.Range) bool { return next.Chunk == root.Chunk })
}

// denyEditions denies each edition of the line's name, until ctx ends.
func (l *lineLookup) denyEditions(ctx context.Context, markAttempted func(error)) {
	deniedEditions := make(map[manifest.CID]bool)
	listEditions := func(onProgress func()) error {
		for entry, err := range l.client.Catalog.List(ctx, wire.CatalogFilter{Publisher: l.reference.Publisher, Name: l.reference.Name}) {
			if err != nil {
				return fmt.Errorf("editions of %s/%s: %w", l.reference.Publisher, l.reference.Name, err)
			}
			if !deniedEditions[entry.CID] {
				deniedEditions[entry.CID] = true
				l.addRoot(l.line, entry.CID)
				l.startLookup(func(markAttempted func(error)) { l.denyContent(ctx, entry.CID, markAttempted) })
			}
		}
		onProgress()
		return nil
	}
	for pool := l.firstPool; ; pool = l.editionPool {
		l.repeatLookup(ctx, pool, markAttempted, listEditions)
		if !rpc.Sleep(ctx, denylistEditionInterval) {
			return
		}
	}
}
