// Package update derives an edition of a named directory tree from its latest one, without a copy of that. It saves
// the added content once. Then it rewrites the pages that change, again for each edition that another writer adds
// meanwhile, and lists the base's parity groups together with the new ones.
package update

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
)

// maxSearchedEditions is the number of earlier editions that are searched for a path that is removed already.
const maxSearchedEditions = 32

// Request has the arguments of an update.
type Request struct {
	// Onto is PUBLISHER/NAME[/PATH]. PATH is a directory, unless IsFileTarget is set.
	Onto         string
	IsFileTarget bool
	// Remove has paths relative to that directory or, with a leading slash, to the root.
	Remove []string
	// Metadata replaces the values of its keys. An empty value removes the key.
	Metadata map[string]string
	// Publisher is nil for a preview.
	Publisher *identity.Publisher
}

// Summary describes an update, relative to the edition that it has extended.
type Summary struct {
	BaseEdition uint64 `json:"base_edition"`
	// IsBaseRevoked means that the key that signed that edition is revoked.
	IsBaseRevoked bool `json:"base_revoked,omitempty"`
	manifest.Changes
}

// Update is one update in progress.
type Update struct {
	// Addition takes the upload of the added content, if there is any, before Preview or Publish is called.
	Addition ingest.Addition

	resolver *files.Resolver
	catalog  catalog.Client
	request  Request
	target
	removals manifest.Removals
	planned  []ingest.PlannedEntry
	base     *baseEdition
}

// baseEdition is an edition to extend.
type baseEdition struct {
	catalog.Entry
	tree manifest.Tree
	// isChecked means that no planned entry conflicts with tree.
	isChecked bool
	// paritySearch sets parity.
	paritySearch errgroup.Group
	parity       *parity.List
}

// Start reads the latest edition, and fails if request does not apply to it. It sends nothing. ctx has to last for the whole update.
func Start(ctx context.Context, resolver *files.Resolver, client catalog.Client, request Request) (*Update, error) {
	parsed, err := parseTarget(request)
	if err != nil {
		return nil, err
	}
	if request.Publisher != nil && catalog.Fold(request.Publisher.Name()) != catalog.Fold(parsed.publisher) {
		return nil, &upload.RefusedError{Cause: upload.CauseUnauthorized, Reason: fmt.Sprintf(
			"a key of the publisher %q cannot update a name of %q (`lumen catalog add PUBLISHER/NAME --name NAME` publishes it under a name of your own)",
			request.Publisher.Name(), parsed.publisher)}
	}
	u := &Update{resolver: resolver, catalog: client, request: request, target: parsed, removals: manifest.NewRemovals(parsed.removedPaths)}
	u.Addition = ingest.Addition{Path: parsed.path, Prepare: u.prepareAddition}
	latest, err := u.readLatest(ctx)
	if err == nil {
		_, err = u.mergeMetadata(latest)
	}
	if err == nil {
		err = u.openBase(ctx, latest)
	}
	if err == nil {
		err = u.checkRemovedPaths(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("update %s/%s: %w", u.publisher, u.name, err)
	}
	return u, nil
}

func (u *Update) readLatest(ctx context.Context) (catalog.Entry, error) {
	latest, err := u.catalog.ReadLatest(ctx, u.publisher, u.name)
	if !errors.Is(err, download.ErrNotFound) {
		return latest, err
	}
	if name, edition := catalog.SplitEdition(u.name); edition > 0 {
		return latest, fmt.Errorf("%w: only the latest edition can be extended (`lumen catalog add PUBLISHER/%s --name %s` makes edition %d the latest)",
			ErrInvalidTarget, u.name, name, edition)
	}
	return latest, fmt.Errorf("%w (`lumen put DIRECTORY --name NAME` publishes a first edition)", err)
}

func (u *Update) mergeMetadata(base catalog.Entry) (catalog.Metadata, error) {
	pairs := base.Metadata.ToMap()
	maps.Copy(pairs, u.request.Metadata)
	maps.DeleteFunc(pairs, func(key, _ string) bool {
		value, isGiven := u.request.Metadata[key]
		return isGiven && value == ""
	})
	return catalog.NewMetadata(pairs)
}

// openBase makes entry the base. The search for its parity goes on in the background.
func (u *Update) openBase(ctx context.Context, entry catalog.Entry) error {
	if u.base != nil && u.base.CID == entry.CID {
		u.base.Entry = entry
		return nil
	}
	tree, err := u.resolver.OpenTree(ctx, entry.CID)
	if err != nil {
		return fmt.Errorf("edition %d: %w", entry.Edition, err)
	}
	base := &baseEdition{Entry: entry, tree: tree}
	if tree.Root.Totals.Size > chunk.MaxSize && u.request.Publisher != nil {
		base.paritySearch.Go(func() (err error) {
			base.parity, err = u.resolver.FindInheritedParity(ctx, entry.CID)
			return err
		})
	}
	u.base = base
	return nil
}

// waitForParity returns nil for a tree without a list.
func (b *baseEdition) waitForParity() (*parity.List, error) {
	if err := b.paritySearch.Wait(); err != nil {
		return nil, fmt.Errorf("find the parity of edition %d: %w", b.Edition, err)
	}
	return b.parity, nil
}

// checkRemovedPaths reports a mistyped path. It accepts one that an earlier edition has, so that a removal can be repeated.
func (u *Update) checkRemovedPaths(ctx context.Context) error {
	absent, err := listAbsentPaths(u.base.tree, u.removedPaths)
	if err != nil || len(absent) == 0 {
		return err
	}
	editions, err := u.catalog.ListEditions(ctx, u.publisher, u.name)
	if err != nil {
		return err
	}
	for _, edition := range slices.Backward(editions[max(len(editions)-maxSearchedEditions, 0):]) {
		tree, err := u.resolver.OpenTree(ctx, edition.CID)
		if errors.Is(err, files.ErrNotDirectory) || errors.Is(err, takedown.ErrBlocked) {
			continue
		}
		if err == nil {
			absent, err = listAbsentPaths(tree, absent)
		}
		if err != nil || len(absent) == 0 {
			return err
		}
	}
	return fmt.Errorf("remove %s from edition %d: %w", manifest.QuoteName("/"+absent[0]), u.base.Edition, files.ErrPathNotFound)
}

func listAbsentPaths(tree manifest.Tree, paths []string) ([]string, error) {
	var found sync.Map
	err := visitConcurrently(paths, func(path string) error {
		_, isFound, err := tree.FindEntry(manifest.NewPosition(path))
		if isFound {
			found.Store(path, nil)
		}
		return err
	})
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, isFound := found.Load(path)
		return isFound
	}), err
}

// prepareAddition is the Addition's Prepare.
func (u *Update) prepareAddition(planned []ingest.PlannedEntry) (margin int, _ error) {
	u.planned = planned
	if err := u.checkConflicts(); err != nil {
		return 0, err
	}
	inherited, err := u.base.waitForParity()
	if inherited == nil {
		return 0, err
	}
	return max(inherited.GetMargin(), parity.MinParityCount), nil
}

// checkConflicts also loads the pages that change into the cache.
func (u *Update) checkConflicts() error {
	if u.base.isChecked {
		return nil
	}
	err := visitConcurrently(u.planned, conflictChecker{tree: u.base.tree, removals: u.removals}.checkEntry)
	u.base.isChecked = err == nil
	return err
}
