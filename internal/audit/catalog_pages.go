package audit

import (
	"cmp"
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

// resumePass checks the entries that check does not cover yet.
func (c *Checker) resumePass(ctx context.Context, check *CatalogCheck, options CatalogCheckOptions) error {
	keys, err := options.Part.getKeys()
	if err != nil || check.IsComplete {
		return cmp.Or(err, check.getListingError())
	}
	k := &catalogChecker{checker: c, options: options, check: check}
	query := wire.CatalogQuery{First: max(check.Position, keys.First), Last: keys.Last, CatalogFilter: options.Filter}
	request := catalog.PageRequest{CatalogQuery: query, IncludeChunks: true}
	err = c.Catalog.VisitPages(ctx, request, func(page catalog.Page) error { return k.checkPage(ctx, page, keys) })
	return cmp.Or(err, check.getListingError())
}

// GetProgress returns the share of part that the check has covered.
func (c *CatalogCheck) GetProgress(part CatalogPart) float64 {
	keys, _ := part.getKeys() // An invalid part starts no check.
	if c.IsComplete {
		return 1
	}
	return float64(max(c.Position, keys.First)-keys.First) / float64(max(keys.Last-keys.First, 1))
}

func (c *CatalogCheck) getListingError() error {
	if c.UnresponsiveVoterCount == 0 && c.OfflineTableCount == 0 {
		return nil
	}
	return &catalog.IncompleteError{Count: c.UnavailableEntryCount, UnresponsiveVoterCount: c.UnresponsiveVoterCount, OfflineTableCount: c.OfflineTableCount}
}

func (k *catalogChecker) checkPage(ctx context.Context, page catalog.Page, keys keyspace.Range) error {
	if err := k.checkEntries(ctx, page.Entries, func(ctx context.Context, result *entryCheck) error { return k.checkEntryChunk(ctx, page, result) }); err != nil {
		return err
	}
	return k.updateCheck(func() {
		k.check.UnresponsiveVoterCount = max(k.check.UnresponsiveVoterCount, page.UnresponsiveVoterCount)
		k.check.OfflineTableCount = max(k.check.OfflineTableCount, page.OfflineTableCount)
		k.check.UnavailableEntryCount += len(page.Unavailable)
		k.check.Checked = slices.DeleteFunc(k.check.Checked, func(entry catalog.Entry) bool { return !page.CanRecur(entry) })
		k.check.IsComplete = page.Last == keys.Last
		k.check.Position = max(page.Last, page.Last+1)
	})
}

// checkEntryChunk covers the chunk that stores the entry, without which its content cannot be found.
func (k *catalogChecker) checkEntryChunk(ctx context.Context, page catalog.Page, result *entryCheck) error {
	index := slices.IndexFunc(page.Chunks, func(stored catalog.EntryChunk) bool { return stored.Entry == result.entry })
	if index < 0 {
		result.own.LiveReplicas = 0 // No table that lists the entry has a chunk for it.
		return nil
	}
	health, err := k.checker.CheckChunk(ctx, page.Chunks[index].Key, k.options.Repair)
	if err != nil {
		return err
	}
	result.addChunk(health)
	result.own.LiveReplicas = min(result.own.LiveReplicas, health.LiveReplicas)
	return nil
}

// visitEntries passes the entries with a position in keys to visit, a page at a time.
func (c *Checker) visitEntries(ctx context.Context, keys keyspace.Range, visit func([]catalog.Entry) error) error {
	request := catalog.PageRequest{CatalogQuery: wire.CatalogQuery{First: keys.First, Last: keys.Last}}
	return c.Catalog.VisitPages(ctx, request, func(page catalog.Page) error { return visit(page.Entries) })
}
