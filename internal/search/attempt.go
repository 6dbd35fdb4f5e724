package search

import (
	"context"
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	// minPagesPerAttempt is the number of pages that an attempt adds before it yields.
	minPagesPerAttempt = 4
	// The delay after a failure doubles from minRetryDelay to maxRetryDelay. A takedown is checked every minRetryDelay.
	minRetryDelay, maxRetryDelay = 15 * time.Second, 10 * time.Minute
)

var (
	errStalled    = errors.New("no manifest has arrived in time")
	errYielded    = errors.New("other works are waiting")
	errSuperseded = errors.New("the work has another entry")
)

// attempt brings the pages of one work closer to those of its entry. The pages that it adds are kept, whatever ends it.
type attempt struct {
	config  *Config
	session session
	pool    *pool
	work    work

	// template has the fields that all of the entry's pages share.
	template page
	// stored has the work's earlier pages by CID, except those with other context terms.
	stored map[string]page
	// reusedIDs has those of them that the entry has too, but that are recorded for another root.
	reusedIDs  map[int64]bool
	addedCount int
	// databaseErr ends the scheduler, unlike an error of the network.
	databaseErr error
}

// run returns only errors of the database and of ctx.
func (a *attempt) run(ctx context.Context) error {
	if err := a.indexFiles(ctx); !errors.Is(err, errSuperseded) {
		return err
	}
	return nil
}

// write fails with errSuperseded, so that an attempt never changes the pages of a later edition.
func (a *attempt) write(ctx context.Context, run func(transaction) error) error {
	return a.session.write(ctx, func(tx transaction) error {
		current, err := tx.getWork(a.work.id)
		if err != nil {
			return err
		}
		if current.encodedEntry != a.work.encodedEntry {
			return errSuperseded
		}
		return run(tx)
	})
}

func (a *attempt) indexFiles(ctx context.Context) error {
	var entry catalog.Entry
	err := a.session.read(ctx, func(tx transaction) (err error) {
		if entry, err = decodeEntry(a.work.encodedEntry); err != nil {
			return err
		}
		a.template = page{workID: a.work.id, contextTerms: buildContextTerms(entry), root: entry.CID.String(), publisher: catalog.Fold(entry.Publisher)}
		pages, err := listRows(tx, func(p *page) []any { return []any{&p.id, &p.cid, &p.root} },
			"SELECT id, cid, root FROM pages WHERE work_id = ? AND context_terms = ?", a.work.id, a.template.contextTerms)
		a.stored = make(map[string]page, len(pages))
		for _, p := range pages {
			a.stored[p.cid] = p
		}
		return err
	})
	if err != nil {
		return err
	}
	a.reusedIDs = make(map[int64]bool)
	isTree, visitErr := a.visitLeaves(ctx, entry.CID)
	if a.databaseErr != nil {
		return a.databaseErr
	}
	if err := a.recordReusedPages(ctx); err != nil {
		return err
	}
	state := a.classifyOutcome(isTree, visitErr)
	if state >= stateIndexedTree || state == stateOverLimit {
		removedCount, err := a.removeStalePages(ctx)
		if err != nil {
			return err
		}
		if state == stateOverLimit && removedCount > 0 {
			state = statePending
		}
	}
	if (state == stateUnavailable || state == stateOverLimit) && a.work.failureCount == 0 {
		a.config.Logger.Warn("cannot index all files of a work", "publisher", entry.Publisher, "name", entry.Name, "cid", entry.CID, "error", visitErr)
	}
	return a.write(ctx, func(tx transaction) error { return a.recordState(tx, state, visitErr) })
}

func (a *attempt) visitLeaves(ctx context.Context, root manifest.CID) (isTree bool, _ error) {
	if !root.IsManifest {
		return false, nil
	}
	fetchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(a.pool.stallTimeout, func() { cancel(errStalled) })
	defer stallTimer.Stop()
	top, err := a.config.Resolver.Stat(fetchCtx, root, "")
	if err != nil || !top.IsDirectory() {
		return false, err
	}
	return true, a.config.Resolver.VisitLeaves(fetchCtx, top, files.LeafVisitor{
		IsKnown: func(leaf manifest.CID) bool { return a.stored[leaf.String()].cid != "" },
		Visit: func(leaf manifest.CID, entries []manifest.Entry) error {
			if p, isStored := a.stored[leaf.String()]; isStored {
				if p.root != a.template.root {
					a.reusedIDs[p.id] = true
				}
				return nil
			}
			stallTimer.Stop()
			defer stallTimer.Reset(a.pool.stallTimeout)
			return a.addPage(ctx, leaf, entries)
		},
	})
}

func (a *attempt) addPage(ctx context.Context, leaf manifest.CID, entries []manifest.Entry) error {
	p := a.template
	p.cid = leaf.String()
	var fileCount int
	// The terms are built within the transaction, so that only those of one page are in memory.
	err := a.write(ctx, func(tx transaction) error {
		content, err := buildPageContent(entries, p.contextTerms)
		if err != nil {
			return err
		}
		fileCount = len(content.documents)
		return tx.addPage(p, content, a.config.MaxPublisherSize)
	})
	if err != nil {
		if !errors.Is(err, errOverLimit) && !errors.Is(err, manifest.ErrInvalid) {
			a.databaseErr = err
		}
		return err
	}
	if a.config.OnProgress != nil {
		a.config.OnProgress(fileCount)
	}
	a.addedCount++
	if a.addedCount >= minPagesPerAttempt && a.pool.hasWaiters.Load() {
		return errYielded
	}
	return nil
}

func (a *attempt) recordReusedPages(ctx context.Context) error {
	if len(a.reusedIDs) == 0 {
		return nil
	}
	return a.write(ctx, func(tx transaction) error {
		for id := range a.reusedIDs {
			if err := tx.execute("UPDATE pages SET root = ? WHERE id = ?", a.template.root, id); err != nil {
				return err
			}
		}
		return nil
	})
}

func (a *attempt) removeStalePages(ctx context.Context) (removedCount int, _ error) {
	var ids []int64
	err := a.session.read(ctx, func(tx transaction) (err error) {
		ids, err = listValues[int64](tx, "SELECT id FROM pages WHERE work_id = ? AND (root != ? OR context_terms != ?)", a.work.id, a.template.root, a.template.contextTerms)
		return err
	})
	for index := 0; index < len(ids) && err == nil; index++ {
		err = a.write(ctx, func(tx transaction) error { return tx.removePage(ids[index]) })
	}
	return len(ids), err
}

func (a *attempt) classifyOutcome(isTree bool, err error) workState {
	// No reader can list a tree beyond its invalid page either.
	isFinished := err == nil || errors.Is(err, manifest.ErrInvalid)
	isFirstStall := errors.Is(err, errStalled) && a.work.state == statePending && (a.work.failureCount == 0 || a.addedCount > 0)
	switch {
	case isFinished && isTree:
		return stateIndexedTree
	case isFinished:
		return stateIndexedFile
	case errors.Is(err, errYielded):
		return statePending
	case errors.Is(err, errOverLimit):
		return stateOverLimit
	case errors.Is(err, takedown.ErrBlocked) && !isTree:
		return stateBlocked
	case isFirstStall:
		return stateStalled
	}
	return stateUnavailable
}

func (a *attempt) recordState(tx transaction, state workState, err error) error {
	if state == stateUnavailable && errors.Is(err, errStalled) && a.work.state == statePending {
		// This short attempt came before the due time, which stays that of the next long one.
		return tx.execute("UPDATE works SET state = ? WHERE id = ?", state, a.work.id)
	}
	var delay time.Duration
	failureCount := 0
	switch state {
	case stateBlocked:
		delay = minRetryDelay
	case stateUnavailable, stateOverLimit:
		delay = min(minRetryDelay<<min(a.work.failureCount, 16), maxRetryDelay)
		failureCount = a.work.failureCount + 1
	}
	return tx.execute("UPDATE works SET state = ?, due_at = ?, failure_count = ? WHERE id = ?", state, time.Now().Add(delay).UnixMilli(), failureCount, a.work.id)
}
