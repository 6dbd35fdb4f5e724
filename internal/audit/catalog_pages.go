package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// resumePass checks the entries that check does not cover yet.
func (c *Checker) resumePass(ctx context.Context, check *CatalogCheck, options CatalogCheckOptions) error {
	keys, err := options.Part.getKeys()
	if err != nil || check.IsComplete {
		return cmp.Or(err, check.getListingError())
	}
	k := &catalogChecker{checker: c, options: options, check: check}
	query := catalog.Query{CatalogFilter: options.Filter, Keys: keys}
	finishedCount, err := k.checkPages(ctx, query)
	if errors.Is(err, catalog.ErrIncomplete) && finishedCount > 0 {
		// If the other shards still answer, the outage is not this machine's, and the pass ends without the missing ones.
		finishedCount, err = k.checkPages(ctx, query)
	}
	if incomplete, isIncomplete := errors.AsType[*catalog.IncompleteError](err); isIncomplete && finishedCount > 0 {
		check.IncompleteShards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(check.IncompleteShards, incomplete.Shards))))
	} else if err != nil {
		return err
	}
	return cmp.Or(k.updateCheck(func() { check.IsComplete = true }), err, check.getListingError())
}

// GetProgress returns the approximate share of the entries that the check has covered.
func (c *CatalogCheck) GetProgress() float64 {
	if c.IsComplete {
		return 1
	}
	return c.FinishedFraction
}

func (c *CatalogCheck) getListingError() error {
	if len(c.IncompleteShards) == 0 {
		return nil
	}
	if c.HasPlaceholders {
		return &catalog.IncompleteError{Shards: c.IncompleteShards, Cause: catalog.ErrUnavailableEntries}
	}
	return &catalog.IncompleteError{Shards: c.IncompleteShards, Cause: download.ErrTimeout}
}

// checkPages continues from the check's cursor, and returns the number of shards that it has read to their end.
func (k *catalogChecker) checkPages(ctx context.Context, query catalog.Query) (finishedCount int, err error) {
	check := k.check
	progress := catalog.Progress{Cursor: check.Cursor}
	// progress covers a page only once its visit has returned.
	isCovered := make(map[catalog.Entry]bool)
	advanceCursor := func() {
		check.Cursor = progress.Cursor
		check.Checked = slices.DeleteFunc(check.Checked, func(entry catalog.Entry) bool { return isCovered[entry] })
		check.FinishedFraction = max(check.FinishedFraction, float64(progress.FinishedShardCount)/float64(max(progress.ShardCount, 1)))
		clear(isCovered)
	}
	defer advanceCursor()
	err = k.checker.Catalog.VisitPages(ctx, query, &progress, func(page catalog.Page) error {
		advanceCursor()
		check.IncompleteShards = page.AddLostShards(check.IncompleteShards)
		check.HasPlaceholders = check.HasPlaceholders || len(page.LostChunks) > 0
		err := k.checkEntries(ctx, page.Entries, func(ctx context.Context, result *entryCheck) error {
			return k.checkEntryChunk(ctx, page.Statements[slices.Index(page.Entries, result.entry)], result)
		})
		for _, entry := range page.Entries {
			isCovered[entry] = err == nil
		}
		return err
	})
	return progress.FinishedShardCount, err
}

// checkEntryChunk covers the chunk from which the entry is rebuilt if its voters are lost. The voters have a copy, so a
// chunk without a live replica puts no file at risk, and a repair saves it again.
func (k *catalogChecker) checkEntryChunk(ctx context.Context, statement []byte, result *entryCheck) error {
	data, err := catalog.EncodeChunk(statement)
	if err != nil {
		return err
	}
	key := chunk.Sum(data)
	health, err := k.checker.CheckChunk(ctx, key, k.options.Repair)
	if err != nil {
		return err
	}
	if health.LiveReplicas == 0 && k.options.Repair {
		var authorization identity.Authorization
		if k.options.Publisher == nil {
			authorization, _ = k.checker.Backend.FindRecordedAuthorization(ctx, key) // After an error, the save is refused.
		}
		if saved, err := k.checker.saveAgain(ctx, data, authorization, k.options.Publisher); err == nil {
			health = ChunkHealth{Key: key, LiveReplicas: len(saved.Receipts), IsRepaired: true}
		}
	}
	if health.LiveReplicas == 0 {
		result.UnavailableEntryCount = 1
		return context.Cause(ctx)
	}
	result.addChunk(health)
	result.own.LiveReplicas = min(result.own.LiveReplicas, health.LiveReplicas)
	return nil
}

// visitEntries passes the entries with a position in keys to visit, a page at a time.
func (c *Checker) visitEntries(ctx context.Context, keys keyspace.Range, visit func([]catalog.Entry) error) error {
	return c.Catalog.VisitPages(ctx, catalog.Query{Keys: keys}, new(catalog.Progress), func(page catalog.Page) error { return visit(page.Entries) })
}
